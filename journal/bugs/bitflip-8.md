# bitflip-8: the counts of a block's waiting samples had no check

**Found** in 0.6.0 by a model that worked as a tester. Signals were 59 to 100% off.

**Cause.** `Potentials` guarded its arrays, but not the numbers that say what they hold.

**Fix.** Those are one struct with a running parity. That guards one more value. Frames and whole objects are still not guarded by default.

**Tests.** `Signals.AFlipInTheCountOfTheirWaitingSamplesIsFound`, and the case `flipped_bits/flipped_count_of_samples_changes_an_ecg`.
