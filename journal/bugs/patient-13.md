# patient-13: a comma at each line's end refused a table

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** "its columns need the leads' names", though they had them.

**Cause.** `read_lead_table` took the reading with the empty column, which has no headings.

**Fix.** It takes the reading without empty columns.

**Test.** `test_a_table_of_leads_is_read_as_recorders_save_it` in `tests/signals/test_described_keys.py`, and the case `trailing_commas_are_refused`.

**Cost.** None.
