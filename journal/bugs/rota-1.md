# rota-1: a job with unconnected tissue neither drained nor gave its turn

**Found** by a model working as a tester, in the fix of units-7. 0.6.0 did not have it. Once the smaller of two pieces had ended the beat, the job ignored a drain or a turn until the larger had too, though it saved every 3 s.

**Cause.** A halt was sought only beyond the fastest block, and without a halt no record ended the epoch.

**Fix.** If no halt ahead of all blocks is found in 3 s, or reached in 10 s, the slower parts halt at the next save that the fastest has passed. On one machine there was no such save, so unconnected tissue now has its fixed saves there too. The move for a second machine, which nobody waits for, still gives up no lead. [rota-2](rota-2.md) has the same cause.

**Test.** `UnsavedStretches.AnIslandThatHasRunAheadRepeatsOnlyItsOwnLead`, and `ItStillGivesWayToAnotherJob`, which the fix of units-7 had replaced and which is back unchanged.

**Cost.** The parts that were ahead repeat their lead. On one machine, a job whose blocks are not all linked writes saves, as on two. After a beat's last fixed save, or where none was fixed (full disks as it began, or side-by-side beats on one machine), a move still waits for the beat's end.
