# reports-10: a dataset that did not open was passed over

**Found by** a model that went through other projects' bug reports.

**How it showed.** Its neighbour was read instead.

**Cause.** Only what opened was listed.

**Fix.** What does not open is listed too, and is refused as damaged or newer. So are an axis's coordinates.

**Test.** `test_a_dataset_that_does_not_open_is_not_passed_over` in `tests/formats/test_understood_files.py`; the case `files/unreadable_dataset_is_passed_over`.
