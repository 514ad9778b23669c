# truth-16: behind a steep filter that is not stated, the conductivity is 2 to 7 times too low

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** Two seeds of `bench/fit_rivals.py steep` said "Converged" at 0.47 and 0.15 of the true conductivity, with 65% and 39% of the cells trusted.

**Cause.** No rival's form matches a sinc or an elliptic filter, so slow tissue takes it up. One of the two found no filter at all, so a found filter can't be the sign.

**Fix.** A filter only ever looks like slower tissue. If only signals show the speed, no beat states its filter, and most cells end under 1/1.6 of their first guess, the verdict fails and the speed has no trust. The two had 0.40 and 0.14.

**Test.** `test_tissue_far_slower_than_its_guess_is_trusted_only_behind_a_stated_filter` in `tests/outputs/test_open_doubts.py`.

**Cost.** A sound fit from a guess that is 1.6 times too high loses its trust, until the job states `signal_filter`, which may be `"none"`. The fields are as false as before. A steep filter could still hide behind a guess that is too slow: [truth-19](truth-19.md).
