# readers-7: sound tables were refused

**Found by** a model that tested the readers' fixes.

**How it showed.** The headings `His (m)` and `His 1`, a note of two lines with numbers, and a dated title over 200 rows of NaN each got a table refused.

**Cause.** Four guards each judged one cell or line without those around it.

**Fix.** A letter in brackets is no unit if the same name also has brackets with no unit. Numbers that start again among headings are no ids. A quoted cell hides rows only if it has a row's delimiters or changes the row's width. The delimiter is chosen on lines with digits, and most lines, titles aside, must have it.

**Test.** `tests/formats/test_understood_tables.py`; the case `files/sound_tables_are_refused`.

**Cost and what is left.** A note of several lines with as many numbers as a row is still refused. So are full-width brackets round a unit, and one row of `%.17g` that starts with 0 is still doubted.
