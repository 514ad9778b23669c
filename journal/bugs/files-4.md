# files-4: rejected electrodes were used

**Found by** a model that reviewed the readers.

**How it showed.** `N`, `off` or an empty cell under `valid` meant "use it", and rows such as `Grand Total` were electrodes. A later tester saw that electrodes named `Median` or `#3` were dropped.

**Cause.** All but three spellings counted as true, and six labels as summaries.

**Fix.** `arrays/point_rows` lists the words for true and for false, and refuses any other. Every flag column counts. Summaries are matched by whole words, and a label or a `#` row that may be either is refused.

**Test.** `test_what_has_two_readings_is_refused` in `tests/formats/test_understood_tables.py`; the case `files/valid_column`.

**Cost.** `x` and `-1` are refused, since each means true to some and false to others.
