# wagers-4: blanked signals let a loose clock pass

**Found** by a model working as a tester.

**How it showed.** With repolarisation times, `offset = "fit"` and electrograms that end before repolarisation, a first guess of 150 ms for a `tau_close` of 100 came back trusted and "Converged". So it did with traces.

**Cause.** The refusal of [desks-8](desks-8.md) takes any signal or trace as showing durations, whichever samples it has.

**Fix.** Only the fitted tissue tells when it repolarises, so the rest is checked as the fit ends (`Program::check_level_of_durations`). If no waveform has a fitted value as any cell repolarises, the verdict fails and such fields have no trust.
Refusing all waveforms would have been simpler, but full traces did find the level.

**Test.** `test_a_waveform_fixes_the_level_only_if_it_lasts_until_repolarisation`, and `signals/blanked_signals_let_a_loose_clock_pass`.

**Cost.** A trace that ends in the plateau shows a little of `tau_close`, and counts for nothing.

**Left.** With the default weights, the search stayed at the guess in 3 of 4 trials with whole waveforms too. Their residuals then fail the verdict. Error bars are not widened.
