# steps-3: a resumed gradient deleted checkpoints that it had yet to load

**Found** by a model working as a tester, who tried to break the fix of [passes-2](passes-2.md).

**How it showed.** A gradient with frames recovered in its forward pass, and the disks were then full for 8 s. Deep in reverse, it stopped with "no copy is left of a piece of state.352". It recovered twice more and redid about 3,000 steps. The result was right.

**Cause.** To make room, the driver freed every checkpoint behind the saved step. The blocks have those of their own epoch in memory, but fetch the inherited ones from the disks when the reverse pass comes to them.

**Fix.** Inherited checkpoints stay for as long as the saved step does. If a pause's maps take that step's room in a resumed beat, the epoch ends with that record, and the next plans without them.

**Test.** `FullDisks.FramesLeaveTheCheckpointsThatAResumedBeatHasYetToLoad`, `Pause.AResumedBeatWhoseMapsTakeTheRoomOfItsSavesLooksForThemNoMore`, and `saves/resumed_movie_deletes_what_it_needs`.

**Cost.** A resumed beat frees less room for its frames, so they may wait for other files to go.
