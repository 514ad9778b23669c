# steps-2: after 35 s of full disks, a job with frames saved no more of its beat

**Found** by a model working as a tester, who tried to break the fix of [passes-2](passes-2.md). No release had it.

**How it showed.** Other files filled the disks for 40 s, at forward step 1,664 of 4,000. The saved step fell to 0, and stayed there once the room was back. A crash at reverse step 992 reran everything.

**Cause.** As a last resort, frames took the room of the saved step. A beat's later saves build on items that the blocks have written once, so none could be recorded after that.

**Fix.** That part of the fix is undone. Frames take checkpoints, but never the saved step, and the saves go on once there is room.

**Test.** `FullDisks.FramesLeaveTheSavedStepForMinutesAndTheSavesGoOn`, and `disks/movie_is_unsaved_after_full_disks`.

**Since.** Frames take the step after 5 minutes: see [passes-2](passes-2.md). For a paused gradient's maps, see [retries-2](retries-2.md).

**Rejected.** Ending the epoch once the frame is written. On disks that hold either the step or the frames, the beat would start again for ever.
Not tried: having the blocks write the beat's items again under new numbers. All of them would have to change over at the same save.
