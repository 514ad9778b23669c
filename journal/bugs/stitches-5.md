# stitches-5: a job stayed refused after its input returned

**Found** by a model working as a tester.

**How it showed.** It had lost its saved step too, and other jobs kept waiting.

**Cause.** Since [receipts-3](receipts-3.md), such a job gave way until all pieces of its save were found, also those that it can compute again.

**Fix.** The leader looks only for what a driver would wait for: the inputs, and a fit's kept registers. The next driver then misses the checkpoint and goes back, as after any such loss.

**Test.** `Sharing.SuchAJobWaitsOnlyForWhatItCannotComputeAgain`, which failed before, and `disks/job_stays_refused_after_its_input_returns`.

**Cost.** None.
