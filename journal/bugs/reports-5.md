# reports-5: HDF5 values in other files were neither hashed nor checked

**Found by** a model that went through other projects' bug reports.

**How it showed.** `job.json` ran with a changed source, raw files came from the working folder, and missing parts read as 0.

**Cause.** Only the named file is hashed, and the library fills in what it lacks.

**Fix.** Virtual datasets, external storage and external links are refused, also for coordinates.

**Test.** `test_links_are_followed_only_within_the_file` in `tests/formats/test_understood_files.py`; the case `files/values_outside_the_file`.

**Cost.** Virtual datasets were read before. They must now be copied, or passed as arrays.
