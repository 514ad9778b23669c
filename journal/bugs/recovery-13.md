# recovery-13, promises-4: beats that were saved side by side began again on fewer teams

**Found** by two models, that tested recovery and checked the promises.

**How it showed.** Four beats were saved deep in reverse. The survivors held one at a time, and all but the first ran from their start.

**Cause.** A batch was cut down to the teams at hand, and its first save freed the other beats' pieces.

**Fix.** Each record carries the beats that are left over, with their own manifest and step, and the epoch plans for each. Blocks fetch by beat, and a manifest says which beat the first team of each epoch ran. Gradients are added in the beats' order, as before. If any piece is lost, the left-over beats begin again.

**Test.** `Teams.FewerGoOnWithEveryBeatFromItsSavedStep` and `Teams.ABeatThatWasLeftOverBeginsAgainIfItsSaveIsLost`, and the cases `saved_beats_begin_again` and `beats_beside_lose_their_saves`.

**Cost.** Those pieces stay on the disks until their turn. Records and manifests have one more field each.

Left: beats whose manifests pass 2 MiB, as with thousands of blocks, still begin again, so that no record grows too large.
