# stages-2: with `save_every` just under a beat's length, many beats were never saved

**Found** by a model that tested the fixes of saves.

**How it showed.** 64 beats of 520 steps with `save_every = 512` had no save after a minute.

**Cause.** Each beat ended before its one save was written, and the saves of an ended beat are not recorded.

**Fix.** If nothing has been recorded for some seconds, a beat's end waits for the save that is being written, for at most 15 s.

**Wrong guess.** Ordering a save at the next beat's start did nothing: the last beat's was always still being written.

**Test.** `UnsavedStretches.BeatsThatEndBeforeTheirOwnSaveIsWrittenAreSaved`, and the case `late_save_of_each_beat_is_dropped`.

**Cost and what is left.** That wait, at most once in 3 s.
