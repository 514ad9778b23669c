# recovery-4: a job's own checkpoints kept its result off the disks

**Found** by a model that tested recovery.

**How it showed.** With disks of 32 MiB, a job computed to its last step and waited for ever, with 18 MiB of its checkpoints on each.

**Cause.** Only a later record frees checkpoints, and that record needed the write that found no room.

**Fix.** Workers report a precious write that finds no room. The driver then orders no more steps. If the job has nothing else to do for 4 s, it records its last save without the beat's checkpoints, and if need be without the beats before. That record's number is below those of the waiting items, so it frees the pieces of failed saves too, and none that is awaited.

At first it did so on any full disks, which failed `TimedFaults.FullDisksDelayTheResultAndAreNamed`: it gave up a saved step for nothing. A refusal now says whether the disk would have room without its pieces, and the job keeps its save unless enough would. A disk with no byte free counts as taken by other files, since the store always leaves a reserve.

**Test.** `UnsavedStretches.AJobsOwnSavesMakeRoomForItsResult`, and the case `own_checkpoints_block_the_result`.

**Cost.** A crash in that moment repeats the beat, or the evaluation.

Left: checkpoints that a fit's next evaluation writes before the lack of room has been reported have higher numbers, and stay.
