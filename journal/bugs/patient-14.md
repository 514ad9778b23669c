# patient-14: a channel with another unit refused a table

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** `ABP (mmHg)` or `Sample` beside leads in mV was refused.

**Cause.** A job's rule of one unit was applied before the leads were picked.

**Fix.** The leads and one clock are picked first, and each other column is left out with a note. A column of text, such as events in words, is still refused as no number.

**Test.** `test_a_table_of_leads_is_read_as_recorders_save_it` in `tests/signals/test_described_keys.py`, and the case `other_channel_refuses_a_table`.

**Cost.** None.
