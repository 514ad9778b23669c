# clients-3, reports-3: arrays in memory were not read as their files are

**Found by** a model that tested the clients, and by one that tried other projects' public bug reports.

**How it showed.** An xarray's `unit` was ignored, so a conductivity was ten times too large. An h5py dataset's axes, `valid_range` and an index of times were lost too.

**Cause.** Python had a smaller copy of the HDF5 reader's rules.

**Fix.** HDF5 and Python each fill one `Metadata`, and `formats/arrays/conventions` and `labels` interpret it. A type with axes that Python can't describe is refused, and so is a limit that xarray has left in packed numbers.
Named axes are read again once the grid is known, so `job.json` reads them alike. The old test that expected a packed h5py dataset to be refused now expects that of a packed table.

**Left.** Once xarray has unpacked a variable with no `_FillValue`, netCDF's default fill in it was an ordinary number: see labels-7.

**Test.** `test_a_field_means_the_same_in_every_form` in `tests/python/test_one_meaning.py`; the case `files/arrays_in_memory_lose_their_attributes`.
