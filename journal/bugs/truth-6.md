# truth-6: one wrong annotation at the pacing site went into the predicted map

**Found** in 0.6.0 by a model that worked as a tester. The map was 9.9 ms off there.

**Cause.** The fit does not screen such points, and the map judged them only by their neighbours' times, which spread widely.

**Fix.** They are judged by their residuals too. The limit is 3 ms and half the lag to the nearest point. A plain 3 ms dropped a sound point of a sparse map, whose error then tripled.

**Tests.** `test_neither_a_wrong_time_at_the_stimulus_nor_a_wrong_pair_enters_the_map` in `tests/outputs/test_predicted_map.py`, and the case `fits/wrong_time_at_the_site_enters_the_map`.
