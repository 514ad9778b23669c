# sheets-8: worded flags and weights beside unlabelled electrodes were dropped

**Found** by a model working as a tester.

**How it showed.** With `valid(point)` of "yes" and "no", or of 1 and NaN, or `weight(point)` with zeros, the rejected times counted: a loss of 50 for 0.

**Cause.** The fix of labels-2 looked only for a numeric 0, and only in flags.

**Fix.** A flag that is not true at a row with a time is refused, by the words that tables use. So are weights that differ between such rows, or from the fifth column.

**Test.** The case `worded_flags_are_still_dropped`, and `test_unlabelled_points_refuse_only_what_would_count`. Both always run.

**Cost and what is left.** Such an array needs labels on its columns.
