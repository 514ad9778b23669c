# rota-2: a job with unconnected tissue gave no turn

**Found** by a model working as a tester, in the fix of [units-7](units-7.md). 0.6.0 did not have it.

**How it showed.** A job had two pieces of tissue that don't touch, and filled the memory of two nodes. Once its smaller piece had ended the beat, another user's job of a few seconds waited until the larger had too, though the first job kept saving.

**Cause.** That of [rota-1](rota-1.md). A turn ends an epoch only at a halt, and a halt was sought only beyond the fastest block.

**Fix.** That of rota-1: the slower parts halt at the next save that the fastest has passed. A first try waited 30 s for them, and the short job then waited 33 s.

**Test.** `UnsavedStretches.ItStillGivesWayToAnotherJob`, and the case `sharing/unconnected_tissue_gives_no_turn`.

**Cost.** The parts that were ahead repeat their lead.
