# caveats-20: a slab that lay askew kept its false rim

**Found** by a model working as a tester.

**How it showed.** 43% of a window at 45 degrees was over 20% off, trusted and "Converged".

**Cause.** Edges were sought only along the grid's axes.

**Fix.** The check of [caveats-1](caveats-1.md) needs no edges. With a dense map the field takes up most of the lead: 0.06 and 0.09 of it were left, at 12 and 15 deviations. A first limit of 0.1 missed both.

**Test.** `test_a_window_is_told_from_true_walls`, and `fits/tilted_slab_keeps_a_false_rim`.

**Cost.** As for caveats-1.
