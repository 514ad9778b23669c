# cellars-5: a flipped bit in the leader deleted a fit's saved iteration

**Found** by a model that tested the fix of [bits-4](bits-4.md).

**How it showed.** A bit flipped in an item of a waiting fit's last save. All copies of that array were deleted, and the fit was later refused.

**Cause.** Only the lists of ended jobs had fingerprints.

**Fix.** So do the lists of a live job's last, held and shown saves. The leader compares them before it changes them or calls any of the job's items garbage, and resigns if they differ.

**Test.** `LeaderFlips.InASavesItemsDeleteNothing`, and `flipped_bits/flipped_name_in_the_leader_deletes_an_iteration`.

**Cost.** The leader reads those lists about four more times at each save, and once more at each notice. That was not timed.
