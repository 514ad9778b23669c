# bits-4: a flipped bit in the leader deleted a released result

**Found** by a model working as a tester.

**How it showed.** A bit flipped in an item's name. Within 20 s all three copies of that array were gone.

**Cause.** All that an ended job's list of outputs lacks is garbage, and the list lay unchecked for the leader's whole term.

**Fix.** The leader compares its fingerprint before it calls any item of that job garbage, and resigns if it differs.

**Test.** `LeaderFlips.InAResultsItemsDeleteNothing`, and `flipped_bits/flipped_name_in_the_leader_deletes_a_result`.

**Cost.** About 50 bytes for each kept job.

**Elsewhere.** See [cellars-5](cellars-5.md) and [cellars-6](cellars-6.md).
