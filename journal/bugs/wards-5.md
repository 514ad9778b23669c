# wards-5: `--window` turned off the check of WFDB's checksums

**Found** by a model that tested the fixes of 0.6.0. A record that was refused whole passed in part.

**Cause.** Only a record that was read whole was summed.

**Fix.** The whole record is always summed, in pieces.

**Tests.** `test_a_wfdb_header_that_belies_its_samples_is_refused_until_it_is_answered` in `tests/python/test_ecg.py`, and the case `patients/window_skips_the_checksums`.
