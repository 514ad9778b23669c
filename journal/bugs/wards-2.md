# wards-2: the P wave was written as the beat if the complex was broad

**Found** by a model that tested the fixes of 0.6.0. The beat began 170 ms early.

**Cause.** As for [wards-1](wards-1.md).

**Fix.** The same.

**Tests.** `test_a_broad_complex_is_no_t_wave` in `tests/python/test_ecg.py`, and the case `patients/p_wave_is_written_for_a_broad_complex`.
