# cellars-3: a node that is down bars an archive that fell back to a snapshot

**Found** by a model that tested the fix of [wardens-6](wardens-6.md), which caused it.

**How it showed.** One of four nodes was down, and the archive was replaced by a snapshot from an earlier term. All jobs stayed behind, with a warning that named the node.

**Cause.** An old copy is refused while any machine is unheard.

**Fix.** That of [seams-3](seams-3.md): the snapshot is written at once, so a restore has every job.

**Test.** `ClusterArchives.AnOldCopyCountsOnlyOnceNoMachineCanSeeALaterOne`, and `archives/dead_node_bars_a_restored_archive`.

**Cost.** `status` still counts the jobs as behind until the node is back or forgotten. The others see just what they see in wardens-6, where the silent one has the true archive.
