# margins-3: the eleventh beat's map was taken for another level

**Found** by a model working as a tester.

**How it showed.** `repolarisation_10.npy` and `apd_30min.npy` were doubted. The fix of [desks-4](desks-4.md) caused it.

**Cause.** Any two digits after such a word were a level.

**Fix.** Only 20 to 95 after `APD` or `RT` are, with no letter behind them.

**Test.** `files/eleventh_beats_map_is_taken_for_another_level`, which is in the quick set, and failed before.

**Cost.** None.
