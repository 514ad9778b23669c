# wards-6: artefacts in two leads refused a record

**Found** by a model that tested the fixes of 0.6.0. It was "not recorded together".

**Cause.** The fix of [reported-3](reported-3.md) took any two leads with an activity of their own for a second heart.

**Fix.** Groups are joined if one is active at the other's complexes. Up to two leads that stay apart are left out with a note. Of 123 real records that were cut into two times, 9 now pass, for 7.

**Tests.** `test_artefacts_in_two_leads_are_no_second_heart` in `tests/python/test_ecg.py`, and the case `patients/tugged_cable_refuses_a_record`.
