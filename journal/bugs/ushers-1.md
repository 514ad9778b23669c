# ushers-1: a drain stopped a job that got no memory

**Found** by a model working as a tester.

**How it showed.** Another job with `save_every = 0` held the spare memory. The fix of [receipts-2](receipts-2.md) caused it.

**Cause.** The job left for memory that the scheduler could not, or would not, take from others.

**Fix.** It leaves only if the jobs in its way can yield, and it gains by that.

**Test.** `Sharing.ButGoesOnThereIfItWouldGetNone`, and `keepers/drain_stops_a_job_that_gets_no_memory`.

**Cost.** Otherwise the drain waits, as in 0.4.0.
