# stages-1: with a speck of tissue, only an epoch's first beat was saved

**Found** by a model that tested the fixes of saves.

**How it showed.** A fit's second gradient had no save in 49 s, and a crash deep in its reverse pass began it again.

**Cause.** A node timed a save from when its first block handed it over. A speck is a whole pass ahead, so a save seemed to take a pass, and the next beat could afford none. The rule came with the fix of recovery-5.

**Fix.** Each block's write is timed by itself, and the longest counts.

**Test.** `UnsavedStretches.AnIslandBesideOtherBlocksStopsNoSaveOfLaterBeats`, and the case `speck_stops_the_later_saves`.
