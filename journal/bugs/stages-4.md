# stages-4: a fit needed room for its result twice

**Found** by a model that tested the fixes of saves.

**How it showed.** A coarse fit of 32 beats, with a result of 13 MiB, waited for ever on disks with 21 MiB free. 0.2.0 ended it.

**Cause.** A fit saves its maps and fields before its trust, and wrote them again as its result. The fix of recovery-6 made coarse fits do so too.

**Fix.** The result names the items that are on the disks already, as a preview does.

**Test.** `CoarseFit.ItsResultIsNotWrittenASecondTime`, and the case `strong_coarse_fit_needs_its_result_twice`.

**Cost and what is left.** After a lost disk or node, the items of this epoch are written again in their place (`CoarseFit.ItsResultIsWrittenAgainIfDisksWereLostInItsTrust`). Otherwise the last write no longer replaces one: a tester who damaged both copies of a piece during the error bars lost that result.

**The first case fails again.** The stimulus of `coarse_fit_needs_its_result_twice` is weak, so since [pulls-3](pulls-3.md) a second search keeps its state beside the saved result. Inputs, state and result then come to 17.2 MiB, and pieces can fill only 17.0 of its 21.
For a while the case had a strong stimulus instead. Two testers judged that weaker, since it hid a hang. So it is as it first was, and shows [sieves-5](sieves-5.md). The strong form is a case of its own, which fails if the result is written twice again.
