# shelves-3: two nodes without the mount outvoted three that had it

**Found** by a model that tested the fixes of [vault-6](vault-6.md) and [outside-4](outside-4.md), which caused it.

**How it showed.** Two of five nodes, one of them the leader, saw the same empty folder in the archive's place. Three jobs were shown as archived, and the restore brought back one.

**Cause.** The search for a witness ended at the first machine that agreed. The two then stood in for the sound nodes.

**First fix.** It heard a few others too, and counted machines. That caused [ballots-1](ballots-1.md) and [ballots-2](ballots-2.md), and the wrong folder still won if the sound nodes started later.

**Fix.** The archive is the folder with the head that the records name. Another that two machines share stands in for it, and takes its place in the records only once every machine has been heard. Each is asked as soon as it answers.
Machines are no longer counted. A folder that loses this way is no longer said to have any job.

**Test.** `ClusterArchives.NodesThatShareAWrongFolderDoNotOutvoteTheArchive` and `AWrongFolderIsLeftOnceNodesThatSeeTheArchiveAreBack`, `archives/two_blind_nodes_outvote_the_archive` and `archives/blind_nodes_start_first`.

**Cost.** Every node lists the heads twice in each term. A new leader waits up to a second more if one is silent.

**Left.** While no machine that is up sees the archive, a shared empty folder can't be told from an archive that was emptied. Jobs are shown as archived there until a sound node is back.

**Rejected.** Writing nothing until every machine has answered. One dead node would keep an emptied archive empty.
Dropping the second witness for a folder with the recorded head. A copy on one node's own disk has that head too.

**Since replaced** by the fix of [seams-3](seams-3.md).
