# core-3, engine-1: a job never left a slow machine in its trust, or while a beat ran again

**Found** by two models, that tested the core and the engine.

**How it showed.** A machine stalled, `status` called it slow, and the job stayed there at a twentieth of its pace.

**Cause.** A move needs progress, and work that is left. `fraction_done` was 1 from a search's end on, and stood still in a coarse descent. After a dense rerun or a fall back, it was below the mark that the move policy had seen.

**Fix.** `driver/program_fraction` gives the trust a share, and counts coarse evaluations and the runs of `verify` that earlier epochs saved. The policy's mark falls with the fraction, except during a move, whose cost it measures. A fit's estimate counts its probes and its ensemble.

**Test.** `CoarseFit.ItsFractionGrowsInADescentAndInTheTrust`, `APrudentJob.MovesWhileItRunsABeatAgain`, and the cases `slow_machine_is_kept_through_the_trust` and `slow_machine_is_kept_through_a_dense_rerun`.

**Cost.** None.

Left: the fraction stands still in the trust's blurs, and in the forward run that begins each member of an ensemble.
