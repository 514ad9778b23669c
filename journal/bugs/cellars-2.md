# cellars-2: an old copy from the same term beat the archive

**Found** by a model that tested the fix of [wardens-6](wardens-6.md).

**How it showed.** The archive was copied while the cluster ran. After a reboot two of three nodes saw the copy, and the third saw later heads. A job that was shown as archived was lost.

**Cause.** Folders were weighed by the terms of their heads alone.

**Fix.** A node that sees a later head of the recorded term is no witness. If it sees jobs too, it bars the other folder.

**Test.** `ClusterArchives.OneSoundNodeBarsACopyOfTheSameTermAndAnOlderOneWhileItsMountFails`, and `archives/copy_of_the_same_term_wins`.

**Cost.** If an archive is moved by a copy that was taken while the cluster ran, one node that still sees the old place stops it until it is mended. `status` names the node.

**Rejected.** Letting the later head win outright. A leader writes one to any empty folder that it finds.

**Left.** By reading, such a copy still wins if no node that sees the archive answers, since the records keep no serial.

**Since replaced** by the fix of [seams-3](seams-3.md).
