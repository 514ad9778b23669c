# attics-1: a dead node held a restored fit

**Found** by a model that tested the fix of [seams-3](seams-3.md), which caused it.

**How it showed.** Disks were rolled back, and the archive was restored while one machine was down. A restored fit waited until that node was forgotten, and all jobs counted as behind.

**Cause.** The restore kept the folders of the records that it replaced. They named a head that was long deleted, so the leader waited for a folder that only the dead node was thought to see.

**Fix.** The head that a restore has read supersedes all earlier ones (`Forgotten::add`).

**Test.** `ClusterArchives.ARestoreOverOldDisksWaitsForNoDeadNode`, and `archives/dead_node_holds_a_restored_fit`.

**Cost.** After a restore, an older folder that only silent nodes saw is not waited for. It catches up when one returns.
