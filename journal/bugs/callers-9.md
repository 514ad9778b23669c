# callers-9: headings with unequal or unknown units were not converted (with callers-10)

**Found by** a model that tested the clients and connectors.

**How it showed.** A trace in V among others in mV was 1,000 times too small, and a map in `frames` was read as ms.

**Cause.** A unit was taken only if all headings spelled the same known one, and otherwise nothing was said.

**Fix.** A bracket that all headings share is the unit, known or not, and so is a second row of units. Spellings of one unit agree, and different units are refused.

**Test.** `test_what_has_two_readings_is_refused` in `tests/formats/test_understood_tables.py`; the case `files/mixed_units_are_dropped` and `files/unknown_unit_is_taken_for_ms`.

**Cost.** A map whose headings all end in the same remark, as `(paced)`, needs `:unit=ms`.
