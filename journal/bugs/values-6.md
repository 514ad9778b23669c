# values-6: coordinates beside the axes were dropped

**Found** by a model that tested the clients' answers.

**How it showed.** An xarray with `y(row)` and `x(col)` was transposed, a pivot with two levels mirrored, and traces with `name(channel)` went to the wrong receivers.

**Cause.** Only an axis's own coordinate was read.

**Fix.** Further coordinates along an axis reach the engine, from xarray, h5py and netCDF files alike. One with a known name stands for the axis, if that has no meaning or only counts. Of an index's levels the one that varies counts, or one of unique ids; a place or time among several is refused.

**Test.** `test_coordinates_along_an_axis_place_it`, and the quick case `coordinates_beside_the_axes_are_dropped`.

**Cost and what is left.** A coordinate `valid` along an xarray of electrodes, and coordinates of two dimensions, were still dropped: see labels-2 and -6.
