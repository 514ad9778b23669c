# reports-8: a `valid_range` in ms on packed times left out nearly all of them

**Found by** a model that tried other projects' public bug reports.

**How it showed.** 91% of a map was dropped, and the loss was 0.028 for 10.16.

**Cause.** A range was compared with the stored numbers, whatever its type.

**Fix.** A range of floats on packed integers is refused if its two readings differ for any value.

**Test.** `test_limits_and_fills_leave_values_out` in `tests/python/test_one_meaning.py`; the case `files/valid_range_in_ms`.
