# cellars-6: a flipped bit in the leader deleted a job's input

**Found** by a model that tested the fix of [bits-4](bits-4.md). 0.4.0 has it.

**How it showed.** A bit flipped in the key of a waiting fit's input. All three copies were deleted, and the fit was later refused.

**Cause.** Whatever `NamedInputs` lacks is garbage, and its keys had no check.

**Fix.** Each bucket of keys has a sum, and contains every key if that differs. Buckets are found by their place, so they have no keys of their own that could flip.
The case still failed with a plain sum. It flips every copy of the key, and a lone key's sum was one. The sum is now multiplied by an odd number.

**Test.** `NamedInputs.AKeyIsStillNamedAfterABitHasFlippedInIt`, and `flipped_bits/flipped_key_in_the_leader_deletes_an_input`.

**Cost.** Up to 1 MiB in the leader. A flip keeps one bucket's garbage until the next count.
