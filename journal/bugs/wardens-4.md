# wardens-4: two nodes that see an exact copy stop the archive

**Found** by a model that tested the fix of [ballots-2](ballots-2.md), which caused it.

**How it shows.** A stopped cluster's archive is copied to a new server, and two of six nodes start without the new mount. `status` warns, and counts all jobs as behind.

**Cause.** Both folders have the same files, so neither could win the election.

**Fix.** That of [seams-3](seams-3.md), with its costs. The next head tells the two apart, and both are kept up to date. Errands may have gone to either until then, so all jobs in both are compared.

**Test.** `ClusterArchives.AStaleCopyDoesNotOutvoteTheArchive`, and `archives/two_nodes_veto_a_moved_archive`.
