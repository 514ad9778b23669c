# caveats-11: `table["A (uV)"]` was read as mV

**Found** by a model, working as a tester.

**How it showed.** A job's own signal gave a loss of 0.499.

**Cause.** A Series' name reached the engine as a scalar coordinate, where no unit was sought. So did the label of a trace picked with xarray's `sel`.

**Fix.** A unit there that would change the values raises `units`. At first it was used, which caused [columns-1](columns-1.md) and [columns-2](columns-2.md).

**Test.** `test_a_picked_leads_unit_is_a_doubt_until_it_is_stated` in `tests/signals/test_lead_statements.py`, and `files/series_in_microvolts_is_read_as_millivolts`.

**Cost.** Such a Series needs `attrs["units"]`.
