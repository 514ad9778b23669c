# truth-10: continuing a fit of conductivities clears the doubt of a weak site

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** The first fit named the stimulus, and trusted nothing. The continued one said "Converged", and kept the false scar.

**Cause.** The trial looks for tissue that differs from the first guess, which was now the earlier fit.

**Fix.** All phases after the first search see the job's own first guess: see [the design](../continued-fits-and-trials.md).

**Test.** `test_a_fit_continued_for_no_iterations_has_the_same_doubts_and_trust` in `tests/outputs/test_open_doubts.py`.

**Cost.** The continued fit makes the trial again.
