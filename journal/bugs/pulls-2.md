# pulls-2: the true stimulus, in truly slow tissue, was called too weak

**Found** by a model working as a tester. The fix of [caveats-16](caveats-16.md) caused it, and no release has it.

**How it showed.** Half a sheet was slow, and was paced there by the stimulus that made the map. The fit was right, but its verdict named the stimulus, and all trust was 0.

**Cause.** The trial of the sites raised the tissue at a stimulus to the guess, scaled to the mean of the whole grid. The fast half thus made all of the slow half a false patch.

**Fix.** Each site has its own scale: that of the whole grid, or that of a rim 2 to 3 mm from the stimulus if it is less (`driver/program_weak_sites`). So only a local dip is healed.

**Test.** `test_a_stimulus_that_suffices_only_for_the_slow_half_that_it_paces_passes`, and `sites/true_stimulus_in_slow_half_loses_all_trust`.

**Cost.** A few more sums for each given site. A save made during the trial has its factors for each site.

**Left.** A false patch that is as slow at the rim as under the stimulus now passes. A true patch that ends within the rim is still named, if the stimulus would fail in the tissue around it. A region's pieces share one rim.
