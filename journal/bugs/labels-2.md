# labels-2: a coordinate `valid` or `weight` along an xarray of electrodes was dropped

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** A rejected point was fitted: 1.39 for 0, also in 0.2.0. And since the fix of values-6, `z_slice(n)` became an axis z, which got the job refused.

**Cause.** A further coordinate could only stand for its axis.

**Fix.** Along a list of points it is a column, in memory and in files. Such an array is saved as a table.

**Test.** `test_coordinates_along_points_are_columns` in `tests/python/test_side_columns.py`.

**Cost and what is left.** An array whose columns have no labels is not known to list points, so it is refused if `valid(n)` has a 0 at a row with a time. For flags of text and `weight(n)`, see sheets-8.
