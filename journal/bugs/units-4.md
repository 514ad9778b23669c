# units-4: a job's own checkpoints filled the smaller disks

**Found** in 0.6.0 by a model working as a tester. A large machine computed, and two small ones held the second copies. The saves stopped in the forward pass, and a crash lost the whole reverse pass.

**Cause.** The plan counted only the disks of the job's own nodes. A save needs all its checkpoints, so after one had found no room, none did.

**Fix.** A machine or zone counts for no more room than all others have together. If saves still find no room for 4 s, the rest of the beat is saved without new checkpoints, and half of the recorded ones are freed, down to four.

**Test.** `Disks.OfALargeMachineArePlannedWithOnlyAsFarAsOthersHoldTheSecondCopies` and `UnsavedStretches.StepsAreSavedWithFewerCheckpointsOnceTheDisksAreFull`.

**Cost.** A recovery from such a save computes the missing checkpoints again.
