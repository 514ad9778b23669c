# reported-6: an uncalibrated WFDB record was written in mV

**Found** in 0.6.0 by a model that worked as a tester. With a gain of 0, an R wave of 1.29 mV was written as 6.39.

**Cause.** wfdb divides by 200 in its place.

**Fix.** Such a record is refused until `--gain` is given, which it now takes.

**Tests.** `test_a_wfdb_header_that_belies_its_samples_is_refused_until_it_is_answered` in `tests/python/test_ecg.py`, and the case `patients/uncalibrated_record_is_given_mv`.
