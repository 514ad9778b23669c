# records-2: one flipped bit in a keeper's database hid a record, or brought one back

**Found** by a model that reviewed the records.

**Seen.** With a flip in a job's key, the restart took that copy, and the job's files were deleted. With one in an erasure, each leader ended with `map::at`.

**Cause.** Each value had a checksum, its seal, but the set had none.

**Fix.** Each record's seal is also listed under a key of its own, and each transaction keeps their sum, the digest, on the condition that nobody else has changed it. Loads are checked against the list, and the list,
dumps and scrubs against the digest. The roster, its marks and the life are listed too. A mismatch counts as a damaged disk. A leader now refuses records that contradict each other, and says which.

A sum over `state/` alone, from seals kept in memory, would have left out the results, and needed a whole load after each unknown outcome. With the list, a transaction reads the few seals that it replaces.
That is safe only once the member's list has matched the digest, or one damaged member would spoil the digest for all. Calling any unknown key damage was dropped: most entries are past confirmations, in which a flip does no harm.

**Tests.** `Damage.AHiddenRecordIsNoticed`, `ALostErasureIsNoticed` and `HiddenMarksAreNoticed`.

**Cost.** etcd holds twice as many keys. A transaction that changes more than the leader's claim makes one more local read, and a keeper's first load reads the whole list. Folders that an earlier release left have no digest, and are read unchecked.
