# patient-17: a table that states its rate was asked for it

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** `sampling frequency: 500 Hz` gave "give its --rate".

**Cause.** The rate came only from an option or a clock.

**Fix.** A table with no clock, or with one that only counts, takes the rate from its title.

**Test.** `test_a_table_of_leads_is_read_as_recorders_save_it` in `tests/signals/test_described_keys.py`, and the case `stated_rate_is_not_taken`.

**Cost.** None.
