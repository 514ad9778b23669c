# patient-12: times that were rounded to a ms refused a table

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** "must rise evenly" at 360 Hz, with three decimals of a second.

**Cause.** A clock had to be even to a hundredth of its step.

**Fix.** Times count as even if they are a straight line, rounded to a digit that is smaller than the step. The line has the given interval, or else a whole rate in Hz.

**Test.** `test_a_table_of_leads_is_read_as_recorders_save_it` in `tests/signals/test_described_keys.py`, and the case `rounded_times_are_refused`.

**Cost.** None.
