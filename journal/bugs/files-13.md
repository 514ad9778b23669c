# files-13: small files crashed, or took gigabytes

**Found by** a model that reviewed the readers.

**How it showed.** A NIfTI-2 header overwrote the stack, 1,400 bytes of HDF5 asked for 16 GB, and `velocity_t = 1e-300` exited with 1.

**Cause.** Headers were trusted, HDF5 was unpacked before its shape was judged, and a speed curve began at an infinite conductivity.

**Fix.** The raw header is checked first. A plain dataset far larger than a stated grid is refused before it is unpacked, and others are read in slabs. No such curve is drawn.

**Test.** `test_a_huge_dataset_is_refused_before_it_is_unpacked` in `tests/formats/test_understood_files.py`; the case `files/small_file_crashes`.

**Left.** With no `grid.shape`, or with coordinates, a huge dataset is still unpacked. One changed byte in an HDF5 heap can still crash that library.
