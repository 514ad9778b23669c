# Two ways in which a fit lost time over memory

## It stayed in barely its least memory beside idle nodes

**How it showed.** In [a storm of faults](../faults-together.md), such a fit took 100 to 134 s where others took 10. One stood for 49 s beside two idle nodes.

**The causes.** That run was not traced, and both of its suspects proved to be faults in the simulator.

- If any node seemed slow, a move's whole gain was limited to the time spent waiting for that node. The gain by memory was lost with it, and so was the evidence of the earlier looks.
- A fit that converges early leaps from near 0 to near 1 of its work. That leap counted as its pace, so its trust seemed to need a tenth of a second, and no move could pay.

**The fix.** Only the gain by speed is limited by the waiting, and one look counts at most two evaluations' progress. The tests are `Sharing.AFitWithBarelyItsLeastMemoryTakesMoreThoughANodeSeemsSlow` and `APrudentJob.TakesNoPaceFromTheIterationsThatAFitSkips`.

**What that fix missed.** If a move promised more by speed than by memory, it still went on trial, at the price of a move for a mildly slow node. The first test showed that once [a beat could borrow memory](../plans-by-evaluation.md): its move promised 1.35 times by memory, for 1.85 before, and 1.43 or 1.53 by speed. So it had not moved after 15 s. Now a move whose memory alone gains enough has neither the trial nor that price. The test is unchanged.

## It went back to its save with no fault

**How it showed.** A sheet of 3,600 cells with `save_every = 16` recovered once, since "more tiles are awake than the job had memory for". Its node had 2 GiB.

**The cause.** Frequent saves earn a job no more memory, so it had 1.6 MB for a tape and 62 checkpoints, where dense ones take 4.2. Its plan therefore [counted on sleeping tiles](../tape-pool.md). The checkpoints were guessed at 0.15 of their dense size, and took 0.29.

**The fix.** A job gets the memory for all its dense checkpoints, if that is free and at most 64 MiB more on a node. The test is `Sharing.ASmallJobThatSavesOftenNeedNotCountOnSleepingTiles`.

**Not reached.** A larger job that saves often still counts on the guess. If that is wrong it loses the few steps since its last save, once. Not to count on it would recompute twice throughout.
