# wagers-4: blanked signals let a loose clock pass (open)

**Found** by a model working as a tester.

**How it showed.** With repolarisation times, `offset = "fit"` and electrograms that end before repolarisation, a first guess of 150 ms for a `tau_close` of 100 came back trusted and "Converged".

**Cause.** The refusal of [desks-8](desks-8.md) takes any signal or trace as showing durations, whichever samples it has (`shows_durations`). No fix has been tried.

**Test.** `wagers/blanked_signals_let_a_loose_clock_pass`, which is expected to fail.
