# reports-9: a dimension scale's own name, and its `unit`, were ignored

**Found by** a model that tried other projects' public bug reports.

**How it showed.** A square map with the scales `y_coordinates` and `x_coordinates` was transposed, and coordinates in cm were taken for mm.

**Cause.** An axis was named after its scale's path, and only `units` was read there.

**Fix.** The first of the label, the path and `NAME` that means something names it. Values and coordinates share one list of the unit's names.

**Test.** `test_a_field_means_the_same_in_every_form` in `tests/python/test_one_meaning.py`; the case `files/scales_named_by_hdf5`.
