# lines-5: one flipped bit in the `etcd-version` of 0.2.0 stopped the upgrade's restart

**Found** by a model that tested the fix of [keepers-8](keepers-8.md), which had left it.

**Seen.** The node exited with "is of etcd 3.5", and the other two waited for it.

**Cause.** 0.2.0's note names the release once.

**Fix.** That note is all that `etcd --version` printed, with the commit and the release of Go. One that differs from this etcd's in a single byte is this etcd's.
To try the folder instead would have turned a true downgrade of etcd from a refusal that names the cause into damage on every keeper.

**Test.** `Setback.AFlippedBitInTheNoteOfAnEarlierReleaseIsNoNewerEtcd`.

**Left.** If etcd is replaced in the same upgrade, such a bit still stops that node. Deleting its `records/etcd-version` lets it start.
