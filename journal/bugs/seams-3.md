# seams-3: an old copy took the archive's place

**Found** by a model that tested the fix of [cellars-1](cellars-1.md), which caused it.

**How it showed.** One node lacked the mount, and the archive had once been emptied. Two others then saw an old copy. Jobs were shown as archived there, and the restore lacked them.

**Cause.** The leader elected one of the folders that nodes saw, and nothing that a node can read says from which one the operator will restore. Each of [vault-6](vault-6.md), [shelves-3](shelves-3.md), [ballots-2](ballots-2.md), [wardens-6](wardens-6.md), [cellars-1](cellars-1.md) and [cellars-2](cellars-2.md) changed the weights, and left a loss or a stall.

**Fix.** There is no election (`archive/cluster/survey`). Each folder that two machines see, or that has this cluster's jobs, is kept up to date, and a job counts once all of them have it. A folder is known by its latest head.
The records keep which folder each node saw last, so one whose nodes are silent or failing is waited for, while the others are written. Lost pieces are sought in all of them.
This also fixes [seams-2](seams-2.md), [cellars-3](cellars-3.md) and [wardens-4](wardens-4.md), and what shelves-3, wardens-6 and cellars-2 had left.

**Wrong first tries.** A node that could not list its folder was always waited for. One without the mount then kept an emptied archive behind for good. It is now let go once two machines share a folder that was found empty, but not for a copy.
Seeds 66 and 121 of the test showed two more. A head whose put met a change of mount tied the nodes to a folder that was gone. And when a copy was told from its original, the silent nodes all stayed with one of the two.

**Test.** `ClusterArchives.WhatItIsSaidToHaveIsInEachNodesFolder`, and `archives/unmounted_node_lets_an_old_copy_win`. Five tests had demanded that a copy is not written, or that jobs stay behind beside one. They now demand the jobs in both folders, and nothing shown while one is out of reach.

**Cost.**
- A wrong folder that is kept gets the whole archive, even on a node's own disk. If it can't be written, jobs count as behind, though the others have them.
- If the last head goes while a node is down, jobs are written, but count as behind until that node is back or forgotten. So they do after an upgrade, and when a running cluster gets an archive.
- Every node lists the heads twice for each new one, and the records are written once. Heads are 2 ms further apart for each node.
- `ForgottenRecord::archive_folders` replaces `shared_term`, which no release had.

**Left.** Two states look just like sound ones, in which jobs must count. Both end when any node sees the archive again, which then catches up.
- No node sees the archive, and two see a copy with its very last head. That is also how an archive looks while some nodes are down.
- Every node answers, none has the mount, and two share an empty folder. That is also how an emptied archive looks.
