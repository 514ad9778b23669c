# fullsize-2: the exact fit outgrew its plan, with a third of the memory idle

**Found** in 0.6.0 by a model working as a tester. On 49 machines, the first gradient of a fit with `coarse = false` ended an epoch with "more tiles are awake than the job had memory for", and took 629 s.

**Cause.** The plan left memory and disk for every vector that the optimiser might ever hold, and so had four checkpoints. Its guess of the band was a third too narrow. After the overrun it counted every tile as awake, for good.

**Fix.** [Each evaluation has its own plan](../plans-by-evaluation.md), by the vectors that exist and the tiles that woke.

**Tests.** `CheckpointPlanner.AFitPlansWithTheRoomOfTheVectorsThatItDoesNotHold`, `BandedPlan.AFitsTapeHasTheMemoryOfThePairsThatItHasYetToMake` and `BandedPlan.AfterAnOverrunRestsOnTheTilesThatWoke`. The case is `nodes/exact_fit_outgrows_its_plan`.

**Cost.** The forward pass saves far more checkpoints, and the disks are fuller. A tight job's records have a byte for each block and sixteenth of a beat.
