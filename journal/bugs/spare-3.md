# spare-3, spare-4: waits for room that was there

**Found** by a model that tested the fix of [bounds-1 to bounds-3](bounds-1.md).

**How it showed.** Behind a job that waited for a removal, `submit` stood for as long as any job ran in any queue (spare-3). With one large disk and two small ones, the only job waited for ever for the room of its inputs' third copies (spare-4).

**Cause.** `admit_inputs` counted the result of the job that had no room anyway, so the disks were always short. The room beside the largest machine left out that machine's share of the third copies, which the others can give up in its place.

**Fix.** A waiting job's result counts against new inputs only if it has room, or could never end beside them. The largest machine's share counts.

**Test.** `FillingDisks.InputsWaitForNoRemovalBecauseASmallJobRunsElsewhere`, `Disks.OfferAllOfThatRoomBesideOneThatIsLarge`, and two cases in `spare/`.

**Cost.** None.
