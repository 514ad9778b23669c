# truth-19: a steep filter hides behind a first guess that is too slow

**Found** by a model, as what is left of [truth-16](truth-16.md). It is open.

**How it shows.** An ECG behind an unstated sinc of 20 Hz is fitted from about half of the true conductivity. The fit says "Converged" at 0.47 of the truth, with 64% of the cells over an ECG's limit of 0.25. None is over 0.5.

**Cause.** Slow tissue takes up what the rivals' forms of filter can't. The only sign is a speed far under the guess, and this guess is as slow.

**Not tried.** Taking the trust whenever a filter is found would catch this sheet, but not the one of truth-16 that finds none, and would cost every sound fit behind a plain filter its trust. Eight uniform sheets behind such a sinc, from half the truth, had no false, trusted cell.

**Test.** The case `steep_filter_hides_behind_a_slow_guess`, which is expected to fail.
