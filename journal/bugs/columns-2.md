# columns-2: `table["A (uV)"] / 1000` was divided by 1000 again

**Found** by a model, working as a tester. No release had it.

**How it showed.** A job's own signal gave a loss of 5e5.

**Cause.** The fix of [caveats-11](caveats-11.md) trusted a Series' name, which pandas keeps through arithmetic.

**Fix.** The name is never used. It raises `units`, and the values are taken as they stand if that is accepted. `attrs["units"]` settles it.

**Test.** `test_a_picked_leads_unit_is_a_doubt_until_it_is_stated` in `tests/signals/test_lead_statements.py`, and `files/converted_series_is_converted_again`.

**Cost.** A program that converts such a column itself must state the unit, or rename the Series.
