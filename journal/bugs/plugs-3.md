# plugs-3: `Cluster(slurm=True, archive=...)` gave up when one machine was left

**Found** by a model that worked as a tester.

**How it showed.** One of two machines was lost, and `cluster.run` raised "too few nodes are left".

**Cause.** Only `adhex.run` started new nodes.

**Fix.** `Cluster.run` does it, for all threads and later calls, and `adhex.run` has no code of its own for it. If the cluster has given out futures, the old survivor stays until `close()`, since it may have their results.

**Test.** `test_new_nodes_start_after_an_outage_and_then_only_the_survivor`, and `plugs/slurm_cluster_gives_up_with_one_machine`.

**Cost.** That old node keeps its memory and disk.

**Left.** The future of an unfinished `submit` still raises when too few nodes are left: `plugs/slurm_future_gives_up_with_one_machine`.
