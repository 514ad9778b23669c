# patient-9: one further channel hid a DICOM record's low-pass

**Found** in 0.6.0 by a model that worked as a tester. Twelve leads stated 40 Hz, and no `signal_filter` was printed.

**Cause.** The cutoffs of all channels were gathered, and dropped in silence if they differed.

**Fix.** Only the written leads that state one count. The command says so if those differ, or if the rate itself is the low-pass.

**Tests.** `test_all_that_a_dicom_channel_says_of_its_lead_is_heard` in `tests/python/test_ecg.py`, and the case `patients/further_channel_hides_the_filter`.
