# dials-1: electrograms without the fitted T wave vouched for a guess

**Found** by a model working as a tester.

**How it showed.** With repolarisation times, `offset = "fit"` and noisy electrograms, a `tau_close` of 220 ms came back as the guess of 150, trusted and "Converged". It did so whether the signals ended before the true T wave or included it.

**Cause.** The fix of [wagers-4](wagers-4.md) asked only whether signals were recorded as the fitted tissue repolarises. Where a recording is flat, a simulated T wave costs the same wherever it lies, and is too small a part of the residual for the verdict.

**Fix.** Signals vouch for the level only if the simulated ones explain them better than a flat line, by 9 variances of the noise, in the time in which the fitted tissue repolarises (`Program::match_t_waves`). Else the verdict fails, and such fields have no trust.

| true `tau_close` | noise | fitted | trust |
|---|---|---|---|
| 150, with electrograms, and with an ECG and a late stimulus | 5% | 150 | 0.95 |
| 150 | 10% | 150 | 0.95 |
| 145 | 5% | 147 | 0.96 |
| 155, with a fitted gain | 2% | 153 | 0.96 |
| 150, with a disc of 130 | 1% | 153 | 0.94 |
| 220, cut off or whole | 5% | 150 | 0 |
| 100 | 6% | 150 | 0 |

**Test.** `test_signals_fix_the_level_only_if_they_have_the_fitted_t_wave`, and `durations/signals_before_the_t_wave_vouch_for_a_guess`.

**Cost.** One more op in the protocol (`MatchRows`). A T wave that is lost in the noise vouches for nothing.

**Left.** The search still stays at such a guess. If some tissue activates while the rest repolarises, that front can pass for the T wave. Traces are checked as before.
