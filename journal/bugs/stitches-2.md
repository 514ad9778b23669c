# stitches-2: some maps of another level were taken again

**Found** by a model working as a tester.

**How it showed.** `repol50.npy` and `APD80map.npy` passed. The fix of [margins-3](margins-3.md) brought it back.

**Cause.** It spared more names than it had to.

**Fix.** Only a result's own names are spared, and figures of minutes, doses and degrees.

**Test.** `files/map_of_another_level_is_taken_again`, which is in the quick set, and failed before.

**Cost.** None.
