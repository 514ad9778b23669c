# reported-9: a calibration pulse refused a sound record

**Found** in 0.6.0 by a model that worked as a tester. A square pulse in all leads of the last second made aVR "not the sum".

**Cause.** The sums were tested over the whole strip, where rounding or a pulse outweighs the complexes.

**Fix.** They are tested on the mean of the chosen complexes. The median beat was tried first, but a median keeps no sums: it refused 4 of 250 sound records.

**Tests.** `test_rounding_and_a_calibration_pulse_leave_the_limb_leads_their_sums` in `tests/python/test_ecg.py`, and the case `patients/calibration_pulse_refuses_the_record`.
