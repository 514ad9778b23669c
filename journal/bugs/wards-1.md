# wards-1: a broad ectopic beat was no longer seen

**Found** by a model that tested the fixes of 0.6.0. The sinus beat was written with the next complex in it.

**Cause.** The first fix of [reported-1](reported-1.md) weighed down whatever is blunt, and a broad complex is as blunt as a T wave.

**Fix.** The weight is gone. A blunt peak is a T wave only if it follows a sharper complex within 550 ms, and has no T wave of its own.

**Tests.** `test_a_broad_complex_is_no_t_wave` in `tests/python/test_ecg.py`, and the case `patients/broad_ectopic_beats_are_not_seen`.
