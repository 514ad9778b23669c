# bits-5: a flipped bit in a wave's cones changed its gradient

**Found** by a model working as a tester.

**How it showed.** An acoustic gradient was released 7% off. 0.4.0 has it.

**Cause.** The table of the steps in which each group of cells is computed had no parity.

**Fix.** It is guarded with the stepper's other arrays.

**Test.** `FlippedBits.AreFoundInAStencilModel`, and `flipped_bits/flipped_cone_changes_a_wave`.

**Cost.** Each check reads eight more bytes for each group of cells.
