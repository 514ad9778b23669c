# reported-5: a WFDB record's checksums were never compared

**Found** in 0.6.0 by a model that worked as a tester. A signal file at half the header's gain gave a beat of half the size.

**Cause.** wfdb does not compare them.

**Fix.** They are compared for each record of one segment. All 250 real records that were tried have right ones.

**Tests.** `test_a_wfdb_header_that_belies_its_samples_is_refused_until_it_is_answered` in `tests/python/test_ecg.py`, and the case `patients/wrong_checksums_pass`.
