# caveats-10: sorted receivers got each other's traces

**Found** by a model, working as a tester.

**How it showed.** After `receivers.sort_values("x")` the loss was 0.121 for 0.

**Cause.** The checks of order skipped a list with no heading.

**Fix.** Shuffled row numbers of the receivers raise `orientation`, unless names, places or the same numbers tie the traces to them.

**Test.** `test_receivers_that_were_sorted_without_their_traces_are_a_doubt` in `tests/signals/test_lead_statements.py`, and `files/sorted_receivers_get_other_traces`.

**Cost.** Traces that were recorded after the sorting need `reset_index(drop=True)` on the receivers.
