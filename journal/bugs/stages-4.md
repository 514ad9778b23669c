# stages-4: a fit needed room for its result twice

**Found** by a model that tested the fixes of saves.

**How it showed.** A coarse fit of 32 beats, with a result of 13 MiB, waited for ever on disks with 21 MiB free. 0.2.0 ended it.

**Cause.** A fit saves its maps and fields before its trust, and wrote them again as its result. The fix of recovery-6 made coarse fits do so too.

**Fix.** The result names the items that are on the disks already, as a preview does.

**Test.** `CoarseFit.ItsResultIsNotWrittenASecondTime`, and the case `coarse_fit_needs_its_result_twice`.

**Cost and what is left.** After a lost disk or node, the items of this epoch are written again in their place (`CoarseFit.ItsResultIsWrittenAgainIfDisksWereLostInItsTrust`). Otherwise the last write no longer replaces one: a tester who damaged both copies of a piece during the error bars lost that result.
