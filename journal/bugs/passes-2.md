# passes-2: a gradient's own checkpoints kept its movie off the disks

**Found** by a model working as a tester.

**How it showed.** Other files nearly filled the disks. The job's saves took 78 MiB and its result needed 25, but it stood at its first frame until those files were removed.

**Cause.** The driver made room only while it waited for a result, a fit's state or a pause's maps. Frames are waited for within a pass.

**Fix.** It frees the checkpoints behind its saved step for frames too, as in [residue-6](residue-6.md). The beat's later saves leave out those that have gone.
A frame may have the very next number after the last record's, so a record that only frees items may now repeat that number.

**Test.** `FullDisks.*` in `tests/promises`, and `passes/frames_wait_behind_own_checkpoints`.

**Cost.** None while the disks have room.

**Left.** Frames still wait for other files to go if they need the room of the saved step itself, of the earlier beats, or of checkpoints from before a recovery.
At first they took those too, which caused [steps-2](steps-2.md) and [steps-3](steps-3.md).

**Rejected.** Ending the epoch to free everything. The next epoch would write the same checkpoints, and stop at the same frame.
