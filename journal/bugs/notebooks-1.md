# notebooks-1: early starts made a fit to signals 30% too slow

**Found** by a model working as a tester.

**How it showed.** Two sites were given 4 ms early, and the field took up the delay. The fix of [pulls-5](pulls-5.md) caused it.

**Cause.** That fix moved whole fields before the starts in every fit to signals alone, though only lone sites needed it.

**Fix.** Fields go first only if no beat has several stimuli. A fit's settings say so, so a fit that 0.4.0 began keeps its order.

**Test.** `test_nor_does_the_field_make_up_for_two_early_starts`.

**Cost.** A fit's record has one more field.

**Left.** As in 0.4.0, two rightly given sites with a guess twice too high are still 21% off after 50 iterations, and the verdict names that limit (columns-10). Each order suits one kind of error.
