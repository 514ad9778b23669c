# bitflip-9: a block's list of the coarse cells round its own had no check

**Found** in 0.6.0 by a model that worked as a tester. 21 of 31 flips there changed a fit.

**Cause.** `fit::Transfer` had no parity.

**Fix.** It checks its tables after each use. That guards one more value. Frames and whole objects are still not guarded by default.

**Tests.** `CoarseFit.FindsAFlipInItsSumsOrInItsPlaces`, and the case `flipped_bits/flipped_place_on_the_coarse_grid_changes_a_fit`.
