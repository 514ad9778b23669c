# cellars-3: a node that is down bars an archive that fell back to a snapshot

**Found** by a model that tested the fix of [wardens-6](wardens-6.md), which caused it.

**How it showed.** One of four nodes was down, and the archive was replaced by a snapshot from an earlier term. All jobs stayed behind, with a warning that named the node.

**Cause.** An old copy is refused while any machine is unheard.

**Not fixed.** The nodes that are up see just what they see in wardens-6, where the silent one has the true archive. That bug was worse: it showed jobs as archived that were then lost. Here nothing false is shown, and the warning says to mend or forget the node. After `cluster forget`, the case lost nothing.

**Test.** `cellars/dead_node_bars_a_restored_archive`, which fails.

**Not tried.** Writing to the copy, but counting no job as archived and freeing no input until every machine is heard.
