# bitflip-4: an acoustic block's taps and layout had no check

**Found** in 0.6.0 by a model that worked as a tester. The gradient was 51 to 67% off, with right traces.

**Cause.** The stepper's guarded constants lacked them.

**Fix.** The taps, all of the layout's numbers and the live cells have a parity. That guards one more value. Frames and whole objects are still not guarded by default.

**Tests.** `FlippedBits.AreFoundInAStencilsTapsAndLayout`, and the case `flipped_bits/flipped_tap_changes_a_waves_gradient`.
