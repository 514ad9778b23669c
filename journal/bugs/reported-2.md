# reported-2: from one catheter's electrodes, the predicted map was up to six times worse than the fit

**Found** in 0.6.0 by a model that worked as a tester. Four maps were 2.8 to 4.7 ms off, and their fits 0.6 to 1.9.

**Cause.** The interpolators won a share in small gaps, and kept it in all cells. Far from the points they give the mean time.

**Fix.** Their share fades beyond the widest gap in which they were tested. Those maps are now 0.9 to 1.8 ms off. See [the journal](../predicted-map.md#shares-for-each-cell). `cross_validated` still tells only of places near the points, and the manual says so.

**Tests.** `test_far_from_one_catheter_the_map_is_the_fits` in `tests/outputs/test_predicted_map.py`, and the case `fits/catheter_grid_spoils_the_map`.
