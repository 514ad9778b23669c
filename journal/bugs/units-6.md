# units-6: a job that had given up its turn lost its room on the disks

**Found** in 0.6.0 by a model working as a tester. A third job started in the two seconds of another's turn, and the first then waited for room for good.

**Cause.** Claims counted only jobs that held nodes.

**Fix.** Every started job keeps its claim, unless it waits for nodes, a lost piece or its archive.

**Test.** `Disks.AreKeptForAJobThatWaitsForItsTurn`.
