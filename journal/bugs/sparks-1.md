# sparks-1: a flipped bit in `verify`'s tangent run is not found

**Found** by a model working as a tester.

**How it showed.** `verify` said that a sound gradient failed, with errors of 1.5e-7 and 9e-10.

**Cause.** A tangent pass kept no parities, and checked none, "since no result comes from it". But `verify`'s verdict does. Since the fix of [residue-9](residue-9.md), a save could hold the flip too.

**Fix.** The pass is guarded like a forward one, before each save and at its end. Both steppers keep the tangent's running parity, and that of the carries. The guard also covers the direction, the coefficients' changes, the tissue from which they are made, and the samples' tangents.

**Test.** `FlippedBits.AreFoundInATangentAndItsDirection` and `AreFoundInAStencilModelsTangent`, `Flips.InTheTangentRunOfAVerificationAreRepaired`, and `flipped_bits/verify_saves_a_flipped_tangent`. In the simulated cluster, 8 of 16 flips move a check's figures when the checks are off, and all 8 are repaired when they are on. Every test of a stepper's tangent now also checks that no alarm is false.

**Cost.** One instruction for each stored tangent, and a read of the arrays at each save. No other pass changes.

**Left.** The short-lived values that the page of promises leaves out for every pass.
