# patient-16: leads at a lower rate were dropped, and called flat

**Found** in 0.6.0 by a model that worked as a tester. Limb leads at 250 Hz beside chest leads at 500 were left out.

**Cause.** The reader filled them with NaN.

**Fix.** Each lead is resampled to the highest rate among the leads.

**Tests.** `test_wfdb_leads_may_differ_in_their_rates` in `tests/python/test_ecg.py`, and the case `patients/slower_leads_are_called_flat`.
