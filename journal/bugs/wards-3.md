# wards-3: `adhex.ecg` ignored a row of gains under the leads' names

**Found** by a model that tested the fixes of 0.6.0. Chest leads under `5mm/mV` were written at half their size.

**Cause.** A job weighs a header's other rows once it knows the receivers. A table of leads outside a job has none, and skipped that step.

**Fix.** It takes the same step, with its own headings for the receivers' names.

**Tests.** `test_no_row_of_a_table_of_leads_is_passed_over` in `tests/signals/test_described_keys.py`, and the case `patients/ecg_drops_a_row_of_gains`.

**Cost.** Such a row must be removed, or the table be described by `--rate`, `--unit` and `--gain`.
