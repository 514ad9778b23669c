# notebooks-9: an ECG lost its fitted gain when its beat gained or lost times

**Found** by a model working as a tester.

**How it showed.** The gain went from 20 to 1. 0.4.0 has it.

**Cause.** A beat was known by one recording, and took its clock and gains all or none.

**Fix.** A beat is known if its main recording is any of the other's. Each clock or gain is then taken if its own recording is the same, and is fitted if not.

**Test.** `test_signals_keep_their_gain_whether_or_not_their_beat_has_times`.

**Cost.** The same times with another ECG now get that ECG's best gain, and not the old one's.
