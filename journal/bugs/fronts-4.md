# fronts-4: a low-pass that a fit found by itself acted after the thinning

**Found** by a model working as a tester. The fix of [truth-2](truth-2.md) had left it.

**How it showed.** With electrograms at 250 Hz and no `signal_filter`, 16% of a uniform sheet was false and trusted, with "Converged".

**Cause.** Only a low-pass that was stated or `"fit"` got samples at most 1 ms apart.

**Fix.** So does any fit that may try a filter.

**Test.** `test_a_low_pass_that_a_fit_finds_acts_before_the_thinning`, and the case `found_filter_acts_on_thinned_signals`.

**Cost.** Such a fit forms its signals as often as one at 1 kHz, and may choose a shorter step. `signal_filter = "none"` saves that.
