# digits-1: after the upgrade, the key of a job with a given lead field was refused

**Found** by a model that tested the fixes of gradients. The fix of [grain-3](grain-3.md) caused it.

**How it showed.** 0.4.0 stored a job with a lead field of one sign. The same `submit --key` then said that the key was another job's.

**Cause.** The client now takes the field's constant off, so the input's hashes differ from the stored ones.

**Fix.** `have_one_source` knows a lead field from a file by that file's hash alone, as it does a velocity.

**Test.** `Stored.ALeadFieldOfTheSameFileMayHaveLostItsConstant`, and the case `key_of_a_lead_field_is_lost_by_the_upgrade`.

**Cost.** None.

**A second fix.** Such a field in Python's memory still made another job. Its recorded hash leaves out its axes' names and coordinates, so trusting that could return another job's result.
A job now records a hash of its lead fields' pieces before their constants are taken off, as `inputs.lead_fields`. The earlier job is the same if its stored pieces have that hash. That costs one more hash of each piece.
`Stored.SoMayOneInMemoryWhosePiecesWereTheStoredOnes` shows it, and `files/key_of_a_lead_field_in_memory_is_lost`, which failed before. With a field that is 1.4% smaller, that case's key is still refused.
