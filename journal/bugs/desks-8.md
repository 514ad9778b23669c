# desks-8: a fitted offset took up the level of `tau_close`

**Found** by a tester (a model). With repolarisation times alone and `offset = "fit"`, the guess of 150 ms came back for a true 100, trusted, "Converged" and with an interval of 0.3%.

**Cause.** A change that all durations share is a change of the offset, so the recording does not hold the level. The default offset allowed for that, but a stated `"fit"` was not checked.

**Fix.** Such a job is refused, with its two cures (`require_level_of_durations`). That needs a fitted field that is not known to change the front's speed, and no beat that shows durations in another way.
Lowering the trust instead would have left a guess as the result, and its interval narrow.

**Test.** `test_a_fitted_clock_may_not_hide_the_level_of_the_durations` in `tests/outputs/test_duration_fits.py`. It also runs two sound neighbours: a fit of `scale`, and one with a second beat of durations.

**Cost.** Whoever wants only the pattern must state an offset, and so choose the level.
