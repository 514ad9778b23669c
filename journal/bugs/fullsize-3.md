# fullsize-3: saves in reverse were up to 52 s apart

**Found** in 0.6.0 by a model working as a tester, on 49 machines. A fault there cost 12 to 55 s. After it, `status` showed `forward` and step 0 for a while.

**Causes.** A large job waited up to 20 s for a fold, where a save is cheap. With [four checkpoints](fullsize-2.md) it also recomputed stretches of 45 s, in which nothing can be saved. And `status` gave the phase and step of blocks that were loading.

**Fix.** After 5.5 s without a save, the pacer judges by the mean rate since the last whether the fold will come within 10 s. If not, it saves at once. The limit is three times a save's own time, if that is longer, since [large saves can breed more](../fault-costs.md#with-local-recovery).
The full-size fit now has 21 to 76 checkpoints, and they lie evenly. Saves within a recomputation [were not built](../plans-by-evaluation.md#what-stays). While a job loads, `status` gives its saved phase and step.

**Tests.** `SavePacer.ALargeJobSavesEveryTenSecondsHoweverFarApartItsFoldsAre`, `CheckpointPlanner.AJobThatSavesSpreadsItsCheckpointsEvenly` and `StatusJson.AJobThatLoadsStandsAtItsSavedStep`. In the case `saves/slow_folds_space_the_saves`, a fold takes 15 s. The longest gap was 12.7 s before, and is 9.1 s now.
`SavePacer.WhereSavesAreSlowItWaitsLongerForAFold` had asked that saves of 3 s wait for folds 12.8 s apart. It now asks that of saves of 4.5 s, and of folds 9.6 s apart.

**Cost.** A save between folds holds the accumulators, and is several times as large. Its price at full size was not measured alone; [the gaps were](../fit-at-full-size.md#the-exact-gradient).

**What is left.** A recovery itself is no shorter. With a million cells on each node of one thread, a restart cost 3.6 s until the blocks moved again: 1.7 s to start and load, and 1.6 s to read the save and record a segment. The work since the save came on top.
