# desks-4: a map called `APD50` was fitted as APD90

**Found** by a model working as a tester.

**How it showed.** With `maps.mat:APD50`, `tau_close` came out as 137 for 150, trusted and "Converged". 0.4.0 has it.

**Cause.** Only a table's heading was asked for a level.

**Fix.** The name of a file, a member, a Series, an xarray or an HDF5 dataset is too.

**Test.** `test_so_do_maps_that_are_called_so`, and `files/map_called_apd50_is_taken_for_apd90`, which is in the quick set, and failed before.

**Cost.** A file such as `apd_20.npy`, for the twentieth heart, needs `units` accepted.
