# truth-7: two wrong neighbours brought all wrong annotations back into the map

**Found** in 0.6.0 by a model that worked as a tester. The map was up to 23.5 ms off.

**Cause.** One test for the whole beat decided whether they lie together, and one pair passed it.

**Fix.** Only three or more neighbours that are off in one direction are a group. All come back if most lie in groups, and otherwise only the groups. See [the journal](../predicted-map.md#shares-for-each-cell).

**Tests.** `test_neither_a_wrong_time_at_the_stimulus_nor_a_wrong_pair_enters_the_map` in `tests/outputs/test_predicted_map.py`, and the case `fits/scattered_wrong_times_are_taken_back`.
