# labels-3: sound attributes got an input refused

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** Electrodes with `attrs["unit"] = "ms"`, `spacing_mm` or `NAME`, or headed `lat（s）`, were refused. Bytes that are not UTF-8, and a group among `coordinates`, raised Python's own errors. 0.2.0 ran them.

**Cause.** A table's unit was added to every heading. The rest were oversights.

**Fix.** It is that of the positions or of the times, as `:unit=` is, and a heading with another unit is refused. The rest are read.

**Test.** `test_a_tables_unit_is_that_of_its_positions_or_its_times` in `tests/python/test_side_columns.py`.
