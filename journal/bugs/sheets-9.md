# sheets-9: a meshgrid with NaN transposed a square map

**Found** by a model working as a tester.

**How it showed.** `dataset.where(window)` put NaN in the corners of x and y. They were dropped, for a loss of 3.3 for 0.

**Cause.** Only a mesh's first row and column were read, in Python and from HDF5.

**Fix.** If those hold NaN or a fill value, the whole mesh is read, and what is seen of it places the array. Rows that are wholly hidden are evenly spaced.

**Test.** The case `masked_meshgrid_turns_a_map`, and `test_a_masked_meshgrid_places_a_map`. Both always run.

**Cost and what is left.** A masked mesh is read whole. A turned or curved mesh is still ignored, as the manual says.
