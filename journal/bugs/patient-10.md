# patient-10: thousands separators were read as decimal marks

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** `1,020` uV was read as 1.02, and an R wave of 2.57 mV was written as 0.87.

**Cause.** A comma or a point was a decimal mark unless the table had both.

**Fix.** A table is refused if each of its marks may separate thousands, and one column has both a whole number in the hundreds and a marked one under 10. The second condition spares positions with three decimals beside whole times. A table whose every number has such a mark is still read as decimals, since nothing tells it from one.

**Test.** `test_a_mark_that_may_separate_thousands_is_refused` in `tests/signals/test_described_keys.py`, and the case `thousands_lose_their_peaks`.

**Cost.** None.
