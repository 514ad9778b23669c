# reports-6: of two arrays with one name, the older was read

**Found by** a model that went through other projects' bug reports.

**How it showed.** A corrected map that was appended to a `.mat` or `.npz` file was not used.

**Cause.** matio and libzip find the first, SciPy and NumPy the last.

**Fix.** `pick_member` refuses such a name.

**Test.** `test_a_name_that_is_there_twice_is_refused` in `tests/formats/test_understood_files.py`; the case `files/name_stored_twice`.
