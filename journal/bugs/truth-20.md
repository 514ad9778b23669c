# truth-20: sparse recordings leave a scar's rim false and trusted

**Found** by a model, as what is left of [truth-13](truth-13.md). It is mended in part.

**How it shows.** With 40 times, 10% of a sheet with two scars is trusted at 0.70 to 2.1 of the truth. About 6 of 60 such sheets have over 5%.

**Cause.** The fit flattens a scar into a wide, shallow patch, or misses a part that lies between the points. Its field has no slope there.

**Fix, in part.** The rule on steep fields [looks half of the points' distance](truth-12.md). In 24 scarred sheets with 30 or 50 times, the false, trusted cells fell from 1.8 to 1.0%, and 89% of the right ones stayed.

**Tried.** Three quarters of the distance left 0.5%, and so did a limit of 10% in place of 20%. Each kept 75% of the right cells of these sheets, but only 52 to 78% under 4 to 16 leads.

**Tests.** `test_a_scar_between_sparse_points_leaves_its_gentle_slope_untrusted`. The case `sparse_times_trust_a_scars_rim` is expected to fail.
