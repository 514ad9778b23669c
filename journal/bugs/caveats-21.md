# caveats-21: with few electrodes, a false rim passed the verdict

**Found** by a model working as a tester.

**How it showed.** With 100 electrodes, 12% of uniform tissue was over 20% off and trusted.

**Cause.** Smoothing spreads the rim past the 3 mm with which it was compared.

**Fix.** The same smoothing leaves the wall's lead in the residuals, where the check of [caveats-1](caveats-1.md) finds it.

**Test.** `test_a_window_is_told_from_true_walls`, and `fits/sparse_electrodes_keep_a_false_rim`.

**Cost.** As for caveats-1.

**With 30 electrodes,** too few lie at the edge to show the lead, and a check that could not see left the trust high. Now, if a sheet or a slab is slow before the walls that its fronts meet, and the residuals can't rule a window out, that rim keeps half of its trust and the verdict says why. The rim is measured as in [merits-2](merits-2.md). Of 40 scarred windows this took 6 more, and of 40 such sheets with true walls 1. The test is `fits/fewest_electrodes_keep_a_false_rim`, in the quick set.

**Left.** 8 of those 40 windows pass every check. Only an open edge would mend their field.
