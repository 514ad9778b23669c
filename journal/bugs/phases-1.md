# phases-1: a fit that continues a short one keeps its false tissue

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** Behind a causal low-pass at 30 Hz, a fit that continued a first look of 10 iterations found 70 Hz and 0.51 of the true conductivity. It said "Converged", with 82% of the cells false and trusted.

**Cause.** Each rival search began at the earlier fit's fields, which had already taken up the filter. So all stayed in that minimum, and agreed.

**Fix.** Only a continued fit's first search begins at the earlier fields: see [the design](../continued-fits-and-trials.md). The case now finds 30 Hz and 0.99.

**Test.** `test_a_fit_that_continues_a_first_look_finds_the_filter` in `tests/outputs/test_open_doubts.py`.

**Cost.** A continued fit's trials take as long as a direct fit's. It has one more input for each fitted field.
