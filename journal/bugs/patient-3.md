# patient-3: an electrode that had come off was written as a lead of 0 mV

**Found** in 0.6.0 by a model that worked as a tester. A channel that held only the last bit's flicker passed with no note.

**Cause.** Only exactly equal values counted as flat, and DICOM's `ChannelStatus` was not read.

**Fix.** A lead must be active when the others are, and its complex must have some size. The status is read. See [the journal](../median-beats.md#leads-that-disagree-and-tall-t-waves).

**Tests.** `test_an_electrode_that_has_come_off_is_left_out` in `tests/python/test_ecg.py`, and the case `patients/loose_electrode_is_a_lead`.
