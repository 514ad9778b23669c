# caveats-8: a stale `valid_range` dropped all early times

**Found** by a model, working as a tester.

**How it showed.** After `lat - reference` in xarray, a fit used 1,725 of 3,136 times and missed a scar.

**Cause.** Only Python looked, and only if most values were excluded.

**Fix.** The engine counts what a range excludes, and notes it. If three or more different values go on from the others without a clear gap, they are no marks, and it raises `valid-range`. A first rule asked for no gap, and refused the sound outliers of `files/arrays_in_memory_lose_their_attributes`.

**Test.** `test_a_range_that_cuts_through_the_values_is_a_doubt` in `tests/signals/test_lead_statements.py`, and `files/stale_range_blanks_early_times`.

**Cost.** One more pass over an array that has a range. A range that is meant to cut off a tail needs the doubt accepted.
