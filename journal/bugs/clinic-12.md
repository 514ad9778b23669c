# clinic-12: durations from a pacing train were compared with its first beat

**Found** by a model, working as a tester.

**How it showed.** A true `tau_close` of 150 ms was fitted as 129.6, trusted and "Converged".

**Cause.** `doubt_repeated_activation` returned at once without activation times. It was also skipped for any beat with an initial state.

**Fix.** It asks each kind of recorded time whether it may be of the later wave, also after an initial state. Durations always may. The cure names `initial_from`.

**Test.** `test_later_times_may_be_of_a_trains_last_wave` in `tests/doubts/test_other_recordings.py`, and `durations/paced_durations_meet_the_first_beat`.

**Cost.** Durations of a train's first wave, with no activation times beside them, need the doubt accepted.
