# truth-8: the predicted map took one wall's times across a gap

**Found** in 0.6.0 by a model that worked as a tester. On a U, the map was 6.6 ms off and the fit 0.28.

**Cause.** The interpolators measure straight through a gap.

**Fix.** Their share ends where the way to the points through the tissue is a detour. That map is now 0.95 ms off, and up to 5.8 near the bend. See [the journal](../predicted-map.md#shares-for-each-cell).

**Tests.** `test_no_time_crosses_a_gap` in `tests/outputs/test_predicted_map.py`, and the case `fits/predicted_map_leaks_across_a_gap`.
