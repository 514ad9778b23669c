# premises-2: a slab with a mask kept its false rim

**Found** by a model that tested the fixes of fits and models.

**How it showed.** 43% of a masked window of three layers was over 20% off, trusted and "Converged".

**Cause.** The check of rims used the rule for entering fronts, by which a masked grid of several layers has no edges.

**Fix.** The tissue's own shape decides: its mean stretch along each axis. It has edges if it is at least twice as long as thick along two axes, or along one if it fills its grid. The real ventricles have 8.6, 8.9 and 13.9 mm, and so have none. A slab that lies askew in its grid is still not checked.

**Test.** `test_a_slab_has_its_rim_doubted_whatever_its_mask`, and the case `masked_slab_has_a_false_rim`.

**Cost.** Three exchanges at a fit's end.
