# patient-15: sound limb leads of low voltage were refused

**Found** in 0.6.0 by a model that worked as a tester. With limb leads of 0.2 mV in steps of 5 uV, 39 of 49 real records were "not the sum".

**Cause.** The sums were tested over the whole strip, where rounding or a pulse outweighs the complexes.

**Fix.** They are tested on the mean of the chosen complexes. The median beat was tried first, but a median keeps no sums: it refused 4 of 250 sound records.

**Tests.** `test_rounding_and_a_calibration_pulse_leave_the_limb_leads_their_sums` in `tests/python/test_ecg.py`, and the case `patients/low_limb_leads_are_refused`.
