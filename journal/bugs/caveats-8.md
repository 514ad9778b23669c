# caveats-8: a stale `valid_range` dropped all early times

**Found** by a model, working as a tester.

**How it showed.** After `lat - reference` in xarray, a fit used 1,725 of 3,136 times and missed a scar.

**Cause.** Only Python looked, and only if most values were excluded.

**Fix.** The engine counts what a range excludes, and notes it. If three different values lie nearer to the range than the others' span, they are no marks, and it raises `valid-range`.

**Test.** `test_a_range_that_cuts_through_the_values_is_a_doubt` in `tests/signals/test_lead_statements.py`, and `caveats/stale_range_blanks_early_times`.

**Cost.** One more pass over an array that has a range. A range that is meant to cut off a tail needs the doubt accepted.
