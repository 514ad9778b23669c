# hints-11: two ditto marks swallowed electrodes

**Found by** a model that followed up earlier hints.

**How it showed.** 29 of 60 were read.

**Cause.** CSV lets a quoted cell run over lines.

**Fix.** A quoted cell is refused if it runs over lines and holds three cells of numbers, or if it is only the delimiter, as two marks side by side make it.

**Test.** `test_what_has_two_readings_is_refused` in `tests/formats/test_understood_tables.py`; the case `files/ditto_marks_swallow_electrodes`.
