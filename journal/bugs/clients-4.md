# clients-4: a function laid a profile named x along z

**Found by** a model that tested the clients.

**How it showed.** `f.pack` of an xarray with the one axis x gave a field that varied along z.

**Cause.** Python asked only that the names be sorted, and NumPy then aligned the last axes.

**Fix.** The engine's reader puts the axes in place first. Coordinates that are not the grid's are refused.

**Test.** `test_a_function_lays_a_profile_along_its_axis` in `tests/python/test_one_meaning.py`; the case `files/named_profile_goes_along_z`.
