# files-11: row numbers were read as values

**Found by** a model that reviewed the readers.

**How it showed.** pandas' `header=False` shifted all traces by a sample, or gave a map and its grid another column.

**Cause.** Row numbers were known only by an empty corner.

**Fix.** A first column of different whole numbers that counts up, or stands out from the next, raises `table-rows` in traces and wavelets. Such a map does not give the grid its shape.

**Test.** `test_row_numbers_are_no_values` in `tests/formats/test_understood_tables.py`; the case `files/row_numbers`.
