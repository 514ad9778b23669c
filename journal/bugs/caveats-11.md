# caveats-11: `table["A (uV)"]` was read as mV

**Found** by a model, working as a tester.

**How it showed.** A job's own signal gave a loss of 0.499.

**Cause.** A Series' name reached the engine as a scalar coordinate, where no unit was sought. So did the label of a trace picked with xarray's `sel`.

**Fix.** A unit in brackets there is the array's, for any key. For recordings, `A_uV` counts too.

**Test.** `test_a_lead_that_was_picked_keeps_its_unit` in `tests/signals/test_lead_statements.py`, and `caveats/series_in_microvolts_is_read_as_millivolts`.

**Cost.** None.
