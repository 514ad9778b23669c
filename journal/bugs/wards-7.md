# wards-7: sound records of two leads were refused

**Found** by a model that tested the fixes of 0.6.0. Spikes or ectopic beats lowered the two leads' correlation.

**Cause.** As for [wards-6](wards-6.md).

**Fix.** The same. Of 750 pairs and triples of real leads none is refused, and three lose a lead.

**Tests.** `test_artefacts_in_two_leads_are_no_second_heart` in `tests/python/test_ecg.py`, and the case `patients/two_sound_leads_are_refused`.
