# wardens-7: a flipped bit in a gradient's route changed its last bits

**Found** by a model working as a tester.

**How it showed.** About 850 values differed by 2e-16 of the largest, and no check failed.

**Cause.** `GradientParts::route_` had no parity.

**Fix.** It is checked after each walk along it.

**Test.** `Parities.FindAFlipInTheGradientsRoute`, and `flipped_bits/flipped_route_changes_a_gradient`.

**Cost.** The route is read once more in each walk. That was not timed.
