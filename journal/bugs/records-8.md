# records-8, promises-1, promises-2: one lost disk counted as two while a keeper left

**Found** by models: one reviewed the records, and one checked clients' requests against the promises.

**Seen.** A keeper was drained, and another lost its disk within a second. Nothing was served, and `accept-loss` could then forget a confirmed job that the leaver's disk had.

**Cause.** `--force-new-cluster` panics with "removed all voters" on a log that holds the member's own removal, so the leaver's folder counted as damaged.

**Fix.** The reviewer's. The reader commits each entry to its database as it applies it. After that one panic, the database alone is read as a new cluster. Without `--backend-batch-limit=1` it is silently stale.
A learner's folder is read the same way. A doomed seat no longer adds to the bad disks that a restart survives.

**Test.** `RealSeats.TheFolderOfARemovedMemberIsReadWhole`; on the model, `Seats.WhileAKeeperLeavesAnyOneDiskMayBeLostInAPowerCut`.

**Cost.** Reading a member's folder syncs once for each entry that its database lacked. A removed member's needs a second start of etcd, and room for a copy of its database.
