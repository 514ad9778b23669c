# truth-19: a steep filter hid behind a first guess that was too slow

**Found** by a model, as what was left of [truth-16](truth-16.md).

**How it showed.** An ECG behind an unstated sinc of 20 Hz was fitted from about half of the true conductivity. The fit said "Converged" at 0.47 of the truth, with 64% of the cells over an ECG's limit of 0.25. Two more sheets were then found, at 0.49 and 0.37.

**Cause.** A steep zero-phase filter spreads the complex to before its beat. The fit takes a milder filter, and makes up the rest by an early start in slow tissue. In all three sheets the beat began 5 to 7.6 ms early, by its site's start or by its clock. Their found cutoffs were over the 35 Hz under which the speed has no trust anyway.

**Fix.** If only signals show the speed, a zero-phase filter was found, and the beat begins over 2 ms earlier than the job says, the verdict fails and the speed has no trust. That does not depend on the first guess. A continued fit is compared with the job's own start.

The limit comes from 35 sheets behind sincs and elliptic filters of 20 to 25 Hz: those that began 2 to 3 ms early were at 0.77 to 0.85 of the truth. It was then tried on new seeds of `bench/fit_rivals.py ecg`, 400 to 423, all with a plain filter. It named two, which were at 0.68 and 0.79 of the truth, and none of the other 22.

**Not taken.** The field's unevenness is no sure sign: its deviation was 0.30 to 0.42 in the three sheets, but up to 0.27 in rightly fitted scars. Taking the trust whenever a filter is found would cost every sound fit behind a plain filter its trust.

**Test.** `test_a_beat_that_begins_early_behind_a_found_zero_phase_filter_has_no_trust`, and the case `steep_filter_hides_behind_a_slow_guess`.

**Cost.** No run. A sound fit behind an unstated zero-phase filter loses its trust if its job's start is over 2 ms late, until it states `signal_filter`. The fields are as false as before.

**Left.** The sign needs a start that the job knows. It is missing if the job asks for a fitted offset, or if its start is too early as well. A guess that is too slow could then still hide a filter. No such sheet was looked for.
