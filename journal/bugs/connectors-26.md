# connectors-26: a shuffled index of traces was ignored

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** Rows under the unnamed index 4, 2, 1, 3 went to the receivers 1 to 4.

**Cause.** Unnamed lists of numbers were passed over as pandas' row numbers.

**Fix.** If nothing else orders the traces, such a list is refused when it is shuffled, as columns are.

**Test.** `test_traces_keep_their_receivers` in `tests/signals/test_described_keys.py`, and the case `shuffled_index_of_traces_is_ignored`.

**Cost.** None.
