# recovery-13, promises-4: beats that were saved side by side began again on fewer teams

**Found** by two models, that tested recovery and checked the promises.

**How it showed.** Four beats were saved deep in reverse. The survivors held one at a time, and all but the first ran from their start.

**Cause.** A batch was cut down to the teams at hand, and its first save freed the other beats' pieces.

**Fix.** Each record carries the beats that are left over, with their own manifest and step, and the epoch plans for each. Blocks fetch by beat, and a manifest says which beat the first team of each epoch ran. Gradients are added in the beats' order, as before. If any piece is lost, the left-over beats begin again.

**Test.** `Teams.FewerGoOnWithEveryBeatFromItsSavedStep` and `Teams.ABeatThatWasLeftOverBeginsAgainIfItsSaveIsLost`, and the cases `saved_beats_begin_again` and `beats_beside_lose_their_saves`.

**Cost.** Those pieces stay on the disks until their turn. Records and manifests have one more field each.

**Large records.** Up to 0.5.0, beats whose manifests passed 2 MiB still began again, so that no record grew too large. But records are written in parts, and nodes' messages may have 1 GiB, so that cap is deleted.
It hid a second one: a new leader could not read a save of over 8 MiB that was stored as a difference. Each loss of teams that is followed by a save adds at most 3 MiB to the record, until those beats have run. Keeping only the left-over teams' checksums would be smaller, but every reader of a manifest names all teams' pieces.
The tests are `Teams.FewerGoOnFromASaveWhoseRecordIsLarge` and `Saves.OneWithManyBeatsLeftOverIsReadBack`. Both pad a small job's record; no job of thousands of blocks has been run.
