# residue-9: `verify` ignored `save_every`, and a crash repeated its run

**Found** by a model working as a tester, from a known suspicion.

**How it showed.** Nothing was saved at reverse step 896 of 4,000, and a crash went back to step 0.

**Cause.** `CheckpointPlan` switched saves off for `verify`, whose beats leave more behind than a gradient's do.

**Fix.** Its dense run, its own run and its Taylor runs save like any evaluation. Each finished beat's pull is carried with the other outputs.
`verify` skips a save between two runs while the one before it is still being written. No step is recorded until the next, since it would be paired with the wrong registers.

After an upgrade, a `verify` now starts again, as the manual says. It used to keep its finished runs.

**Test.** `UnsavedStretches.VerifyGoesOnWithinItsRuns` and `VerifySavesNoStepBesideWhatAnEarlierRunHadKept`, `Endings.AnUpgradeKeepsNoRunOfAVerification`, and `saves/verify_crash_repeats_its_run`.

**Cost.** On a cluster, `verify` now takes a gradient's room on the disks, and its time to save.

**A second fix.** The tangent run and its transpose were not evaluations, and a crash in one still repeated that run. Both now are (`Evaluator::run_linearised_beat`). A save of the tangent run holds the tangents of the state and of the samples beside the samples. It checks no parities, since that run keeps none and gives no result.
`UnsavedStretches.VerifyGoesOnWithinItsTangentRunAndItsTranspose`, `Sources.VerifyGivesTheSameFiguresAfterCrashesInItsTangentRunAndTranspose` and `saves/verify_crash_repeats_its_transpose` show it.

**Its cost.** A `verify` may need memory for a larger save. Its status counts two more evaluations before the Taylor test. So two tests and two cases that aim at a run by its number now have other numbers, for the same runs.

**The case is timed.** It held in eight of nine runs. The one that failed was not traced: each try had 1.4 s, its recovery included, on cores that three test programs shared. In four traced runs, no crash cost over 376 steps of 4,000.
