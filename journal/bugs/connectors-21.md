# connectors-21: receivers in LPS got the traces of the opposite side

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** Four receivers in a square had `frame = "LPS"`, and their unnamed traces the same x and y. Each got the opposite corner's trace.

**Cause.** The turned receivers were compared with the traces' stored coordinates, for which no frame was heard.

**Fix.** Traces with coordinates take a `frame`, by the code that maps use. They need one if their file says LPS, or if they would be matched by place with receivers that were turned.

**Test.** `test_traces_keep_their_receivers` in `tests/signals/test_described_keys.py`, and the case `turned_receivers_get_the_opposite_traces`.

**Cost.** None.
