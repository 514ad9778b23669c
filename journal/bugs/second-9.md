# second-9: a started job recomputed hundreds of times

**Found** in 0.6.0 by a model working as a tester. Fast bundles crossed a slow sheet, on nodes with the job's least memory. `check` gave 1.9 recomputations, and the job went on with about 1,000.

**Cause.** A job that outgrew its plan got a dense one. The leader's rule against wasteful plans still went by the guess.

**Fix.** The next plan rests on [the tiles that woke](../plans-by-evaluation.md), and so does the leader's rule. A job that would still waste hours gets more machines, or waits for them.

**Tests.** `BandedPlan.AfterAnOverrunRestsOnTheTilesThatWoke` and `LittleMemory.SoDoesOneThatWakesMoreTilesThanWereGuessed`. The case is `nodes/fast_bundles_outgrow_the_plan`.

**Cost.** A forward pass that runs out of room goes on to its end unsaved, and that part is done again. A job may now outgrow a few plans, where it outgrew one.
