# caveats-21: with few electrodes, a false rim passed the verdict

**Found** by a model working as a tester.

**How it showed.** With 100 electrodes, 12% of uniform tissue was over 20% off and trusted.

**Cause.** Smoothing spreads the rim past the 3 mm with which it was compared.

**Fix.** The same smoothing leaves the wall's lead in the residuals, where the check of [caveats-1](caveats-1.md) finds it.

**Test.** `test_a_window_is_told_from_true_walls`, and `caveats/sparse_electrodes_keep_a_false_rim`.

**Cost.** As for caveats-1.

**Left.** Some windows with about 60 electrodes or fewer still pass, since too few lie at the edge to show the lead: `caveats/fewest_electrodes_keep_a_false_rim`. Only an open edge would mend their field.
