# units-11: a small job with little memory repeats steps with no fault

**Found** by a model that swept `adhex_sim --tight`. The seeds 72111, 72112, 72121, 72156 and 72177 fail, each for a job of 98 cells. Three of them fail at 2b1f9e3f too.

**How it shows.** The real program does it too. Sheets got five limits each, between their least and their ample memory. One of 128 cells overran with four of them, one of 512 with three, and one of 2,048 with one. The case's sheet repeats its forward pass, which takes 0.02 s, and its gradient has the same bits. It fails at 2b1f9e3f too.

**Cause.** A job with a guess of its band plans on checkpoints that code to 0.38 of their awake state, and [no job measures that share](../plans-by-evaluation.md#what-stays). These sheets are nearly all awake, so no sleeping tile makes up for worse coding. We did not measure their shares.

**Tried.** With a dense plan for all blocks of under 4,096 cells, the five seeds pass. That was not kept. It hides the cause only below a size, where an overrun costs least, and the simulator's small jobs would no longer test plans that count on the band.

**Open.** A fix would measure the first checkpoints' sizes, and thin them out within the pass.

**Case.** `gradients/small_job_outgrows_its_plan`, which is expected to fail.
