# operator-15, reports-12: files of a newer format or a newer etcd were taken for damage

**Found** by two models, one testing the operator's tools and one trying other projects' bug reports.

**Seen.** A piece of format 2 was removed, and a `records/copy` of format 2 written over. After a move from etcd 3.5 to 3.4, three sound disks were "gone or damaged", and the advice to accept the loss forgot every job.

**Cause.** Whatever could not be read counted as damaged.

**Fix.**

- A piece whose label is sound and newer is logged with its number. It counts as unreadable, so other nodes make up for it, and is neither removed nor written over.
- A newer `copy`, `entered` or `known` stays, and the node writes `copy-1` and so on beside it. It counts as damage until then. The number is outside the checksum, so refusing to start would let one flipped bit stop a node.
- Each member's folder names its etcd. A node whose etcd is of an earlier minor release refuses to start, and names both. For folders of 0.2.0 it reads what that release noted at its last start.

**Tests.** `Copies.OfANewerFormatStayAsTheyAre`, `Setback.ACopyOfANewerFormatStaysAsItIs` and `Setback.TheFolderOfANewerEtcdIsRefusedAndKept`.

**Left.** A node with etcd 3.4 can't join keepers that all have 3.5, and only its `etcd.log` says why.
