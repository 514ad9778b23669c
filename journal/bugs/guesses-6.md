# guesses-6: heavy weights hid the site

**Found** by a model that tested the fixes of sites and velocities.

**How it showed.** With weights of 3,000 on a patch, a sound fit was refused as mirrored. The fix of hints-12 caused it.

**Cause.** Points under a hundredth of the mean weight were dropped, and a few heavy ones set that mean.

**Fix.** A point is dropped if it has under 1e-5 of the ninth decile's weight, or under a hundredth of the second's.

**Test.** The cases `heavy_weights_hide_the_site` and `weightless_points_make_a_site`, and `test_a_patch_counts_as_a_site_by_its_weight`.
