# ballots-1: one node with a leftover folder stopped a new cluster

**Found** by a model that tested the fix of [shelves-3](shelves-3.md), which caused it.

**How it showed.** One node of four saw an earlier cluster's archive in place of the new, empty one. No job was taken.

**Cause.** Any folder with jobs outweighed any without, though one that a single machine sees can never be used.

**Fix.** Such a folder stands against another only if it alone has jobs and a recent head of this cluster. See [ballots-2](ballots-2.md).

**Test.** `ClusterArchives.AnotherClustersFolderOnOneNodeStopsNothing`, and `archives/one_stale_node_vetoes_the_archive`.

**Since replaced** by the fix of [seams-3](seams-3.md).
