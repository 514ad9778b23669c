# connectors-4: `skip` dropped the first sample if the row to skip was text

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** With `mV,mV,mV` under the names and `skip = 1`, the recording was one sample early.

**Cause.** Rows of text are passed over unasked, and `skip` counted only rows of numbers.

**Fix.** Counting lines instead would have shifted the jobs that skip a row of settings under a row of units. So where text stands under the header, `skip` holds only if just that many rows of numbers stand apart from the others. Otherwise it is refused, and the message offers `skip = 0`.

**Test.** `test_skip_is_refused_if_it_may_count_text` in `tests/signals/test_described_keys.py`, and the case `skip_drops_the_first_sample`.

**Cost.** A row of settings that looks like a sample can be skipped under a row of text only once that text is removed.
