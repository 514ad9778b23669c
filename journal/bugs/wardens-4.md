# wardens-4: two nodes that see an exact copy stop the archive

**Open.** **Found** by a model that tested the fix of [ballots-2](ballots-2.md), which caused it.

**How it shows.** A stopped cluster's archive is copied to a new server, and two of six nodes start without the new mount. `status` warns, and counts all jobs as behind.

**Why it stays.** Both folders have the same files, so nothing that a node can read says which one the operator will restore from. Going by the number of machines is what lost the jobs of ballots-2, and the leader may be among the wrong ones too. Writing to both folders was not tried.

**Test.** `wardens/two_nodes_veto_a_moved_archive`, which still fails.
