# labels-7: what xarray left of a packing changed the values

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** After `* 1000`, the old `valid_range` blanked nearly all times, with no note. And netCDF's default fill, once unpacked, was a time.

**Cause.** xarray keeps attributes through arithmetic, and unpacks a fill that no attribute names.

**Fix.** A limit that excludes most of the different values is refused. The step and the fill are taken from the array's `encoding`.

**Test.** `test_what_xarray_leaves_of_a_packing_is_used_or_refused` in `tests/python/test_side_columns.py`.

**Cost and what is left.** A stale limit that excludes under half is applied.
