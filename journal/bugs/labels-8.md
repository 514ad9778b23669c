# labels-8: a read-only array could change unnoticed

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** It was written to through an earlier view, or made writable again, and the job used the new values. The manual says that it is refused. 0.2.0 did the same.

**Cause.** An array that owned its memory was not hashed, since the job's own copies looked the same.

**Fix.** Those copies now lie in `bytes`, and all other arrays are hashed.

**Test.** `test_a_read_only_array_that_changes_is_refused` in `tests/python/test_side_columns.py`.

**Cost and what is left.** Such an array is hashed at each use.
