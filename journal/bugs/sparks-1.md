# sparks-1: a flipped bit in `verify`'s tangent run is not found

**Found** by a model working as a tester.

**How it showed.** `verify` said that a sound gradient failed, with errors of 1.5e-7 and 9e-10. It is open, and no fix has been tried.

**Cause.** By reading, a tangent pass keeps no parities. That is older than the fix of [residue-9](residue-9.md), whose saves can now hold such a flip.

**Test.** `sparks/verify_saves_a_flipped_tangent`, which is expected to fail.
