# bitflip-6: a coarse evaluation's sums over its finished beats had no check

**Found** in 0.6.0 by a model that worked as a tester. After six iterations the field was 25 to 53% off.

**Cause.** They lie in the frame of `Search::evaluate_coarse`.

**Fix.** They are watched while the next beat runs. That guards one more value. Frames and whole objects are still not guarded by default.

**Tests.** `CoarseFit.FindsAFlipInItsSumsOrInItsPlaces`, and the case `flipped_bits/flipped_sum_of_a_coarse_beat_changes_a_fit`.
