# second-2: a drain threw away all the work of a job that saves no step

**Found** in 0.6.0 by a model working as a tester. The job lost all of its 9,000 steps.

**Cause.** That of [units-1](units-1.md), through the rebalancer.

**Fix.** A drain without notice has no deadline. It waits for such a job, and the node's line in `status` says so.

**Test.** `Drains.WaitForAJobThatCannotSaveAndSayWhy`.

**Cost.** The drain lasts until the job ends or can save.
