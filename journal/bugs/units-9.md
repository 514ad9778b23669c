# units-9: a job with few blocks got one machine where it needed four

**Found** in 0.6.0 by a model working as a tester. Such jobs recomputed their steps five times.

**Cause.** A unit was kept only as threads, and those were capped by the blocks.

**Fix.** A unit also has its machines, and a job gets at least those. A unit is also made anew when the cluster's size changes by a quarter.

**Test.** `FewBlocks.GetTheMachinesWhoseMemoryTheyNeedHoweverManyThreadsOneHas`.

The planner also left machines unused that added only memory. Where the unit needs them, it now weighs a plan on all of them too.

**The case** had nodes with 1.12 times the least memory, and demanded that the first job recompute once. Since [the band is wider](../measured-band.md), no job does so there. It now has 1.5 times, and still fails on 0.6.0.
