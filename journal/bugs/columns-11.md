# columns-11: beats that shared a further recording swapped their sites

**Found** by a model working as a tester.

**How it showed.** Reordered, two such beats moved by 11.7 ms. The fix of [notebooks-9](notebooks-9.md) caused it.

**Cause.** A shared further recording counted as much as the same main one.

**Fix.** Beats are matched by their main recordings first.

**Test.** `test_beats_that_share_a_further_recording_keep_their_own_clocks`.

**Cost.** None.
