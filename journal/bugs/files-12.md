# files-12: `:unit=` scaled every column of a table

**Found by** a model that reviewed the readers.

**How it showed.** Receivers headed `x (um)` with `:unit=um` all lay at the origin.

**Cause.** The option converted the whole array, after the headings had.

**Fix.** A table of points keeps each column's conversion, and the option replaces those of its dimension. `to-grid --unit` goes the same way.

**Test.** `test_a_stated_unit_is_that_of_its_own_columns` in `tests/formats/test_understood_tables.py`; the case `files/unit_of_a_table`.
