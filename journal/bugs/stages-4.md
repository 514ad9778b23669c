# stages-4: a fit needed room for its result twice

**Found** by a model that tested the fixes of saves.

**How it showed.** A coarse fit of 32 beats, with a result of 13 MiB, waited for ever on disks with 21 MiB free. 0.2.0 ended it.

**Cause.** A fit saves its maps and fields before its trust, and wrote them again as its result. The fix of recovery-6 made coarse fits do so too.

**Fix.** The result names the items that are on the disks already, as a preview does.

**Test.** `CoarseFit.ItsResultIsNotWrittenASecondTime`, and the case `coarse_fit_needs_its_result_twice`.

**Cost and what is left.** After a lost disk or node, the items of this epoch are written again in their place (`CoarseFit.ItsResultIsWrittenAgainIfDisksWereLostInItsTrust`). Otherwise the last write no longer replaces one: a tester who damaged both copies of a piece during the error bars lost that result.

**The case was replaced.** Its stimulus is weak, so since [pulls-3](pulls-3.md) a second search keeps its state beside the saved result. Inputs, state and result then come to 17.2 MiB. Pieces can fill only 17.0 of its 21, so the fit waited for room, as the manual says it does, and the case's premise was false.
It now has a stimulus that needs no second search, on the same disks. With the result written twice again, it fails. The weak stimulus is kept as the argument `weak`, and that fit ends with 22 MiB. So a weak stimulus costs room for one search's state.
