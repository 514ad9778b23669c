# reported-4: relabelled DICOM leads were written as the usual ones

**Found** in 0.6.0 by a model that worked as a tester. Channels with the codes of V5 and V6 and the labels V7 and V8 were written as V5 and V6.

**Cause.** Only the code was read.

**Fix.** The code, its meaning and the label are all read. A channel on which they disagree, or whose source has modifiers, is left out with a note. A label alone names a lead.

**Tests.** `test_all_that_a_dicom_channel_says_of_its_lead_is_heard` in `tests/python/test_ecg.py`, and the case `patients/relabelled_leads_keep_their_codes`.
