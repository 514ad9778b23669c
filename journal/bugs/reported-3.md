# reported-3: leads of two times were written as one beat

**Found** in 0.6.0 by a model that worked as a tester. A chart of 6 x 2 leads gave a beat with flat limb leads.

**Cause.** Nothing compared the times of the leads' complexes.

**Fix.** Leads are grouped by when they are active, and two groups that each show a heart are refused. See [the journal](../median-beats.md#leads-that-disagree-and-tall-t-waves). If the two halves' complexes happen to fall together, nothing tells them apart: 9 of 123 real records that were cut so.

**Tests.** `test_leads_of_two_times_are_refused` in `tests/python/test_ecg.py`, and the case `patients/leads_from_two_times_are_one_beat`.
