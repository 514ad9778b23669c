# bitflip-2: the ops that the driver held back through a forward pass had no check

**Found** in 0.6.0 by a model that worked as a tester. One flip in `signal_offset` moved a gradient by 4%.

**Cause.** `Stages::run_sharing` keeps the ops of the second stage in its frame, which no seal covers.

**Fix.** They are watched across the wait. That guards one more value. Frames and whole objects are still not guarded by default.

**Tests.** `Signals.AFlipInTheOpsThatWaitForTheForwardPassIsFound`, and the case `flipped_bits/flipped_offset_of_signals_changes_a_gradient`.
