# reports-14: netCDF's default fill was data if filling was off, and a short variable lost its clock

**Found by** a model that tried other projects' public bug reports.

**How it showed.** Nine masked cells were read as -65.5 ms. A recording that began at -2 ms was used 2 ms off.

**Cause.** The default came from HDF5's fill value, which was unset. Coordinates of another length than the variable were dropped.

**Fix.** In a netCDF file with no `_FillValue`, the type's default is a mark, but for bytes. Longer coordinates are cut, and shorter ones refused.

**Test.** `test_limits_and_fills_leave_values_out` and `test_a_short_recording_keeps_its_clock`; the case `files/netcdf_read_as_hdf5`.
