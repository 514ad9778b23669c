# passes-2: a gradient's own checkpoints kept its movie off the disks

**Found** by a model working as a tester.

**How it showed.** Other files nearly filled the disks. The job's saves took 78 MiB and its result needed 25, but it stood at its first frame until those files were removed.

**Cause.** The driver made room only while it waited for a result, a fit's state or a pause's maps. Frames are waited for within a pass.

**Fix.** It frees the checkpoints behind its saved step for frames too, as in [residue-6](residue-6.md). The beat's later saves leave out those that have gone.
A frame may have the very next number after the last record's, so a record that only frees items may now repeat that number.

**Test.** `FullDisks.*` in `tests/promises`, and `saves/frames_wait_behind_own_checkpoints`.

**The saved step's room.** At first frames took that too after 30 s, which caused [steps-2](steps-2.md) and [steps-3](steps-3.md). They now take it after 5 minutes, or as long as the evaluation has run, and then that of the earlier beats.
A resumed beat ends its epoch with that record. A gradient repeats its forward pass once, so that it is saved again if the room has come back.

**Cost.** None while the disks have room. Disks that stay full for 5 minutes cost a job with frames its saved step.

**Left.** The rest of that forward pass is unsaved, and so is the reverse pass if it happens to a job twice.

**Rejected.** Ending the epoch to free everything. The next epoch would write the same checkpoints, and stop at the same frame.
