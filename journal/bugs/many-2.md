# many-2: after any machine was lost, the shown step chased the saves

**Found** by a model working as a tester of 0.6.0.

**How it showed.** Under a slow leader, an idle machine was killed once. A job of 2,048 blocks then showed the same step for 42 to 50 s, and `status` warned falsely of a piece with one copy.

**Cause.** After a loss the leader trusted no write until the job's next epoch, so it looked up every later save. By the end of a lookup, the next save had been recorded and had freed those pieces.

**Fix.** A write's own holders count, whenever its epoch began ([the design](../vouchers.md)). A lookup that misses pieces which have been freed meanwhile is no longer taken for a lack.

**Test.** `Vouchers.AMachineThatHoldsNothingCostsNoLookupByRestarting`, in which the shown step must go on although the leader can look nothing up.
