# stages-3: a second machine sent a job with a speck of tissue back to its start

**Found** by a model that tested the fixes of saves.

**How it showed.** The job ran on from step 14,160 to 75,888 with no save, and then began again.

**Cause.** One machine fixes no saves as a beat begins, and no later one can be agreed on with a speck that is far ahead. The epoch ended when its patience did. The fix of leads-8 caused it.

**Fix.** The job gives way at its next record, which the next beat or iteration makes. The first form of this caused [slots-1 and -2](slots-1.md).

**Test.** `UnsavedStretches.ASecondMachineCostsAJobWithAnIslandNoWork`, and the case `second_machine_restarts_a_job`. That case asked for a new epoch, and now also takes a job that ends in its first.

**Cost and what is left.** That beat stays unsaved, as in 0.2.0, and is not moved.
