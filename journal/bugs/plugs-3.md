# plugs-3: `Cluster(slurm=True, archive=...)` gave up when one machine was left

**Found** by a model that worked as a tester.

**How it showed.** One of two machines was lost, and `cluster.run` raised "too few nodes are left".

**Cause.** Only `adhex.run` started new nodes.

**Fix.** `Cluster.run` does it, for all threads and later calls, and `adhex.run` has no code of its own for it. It does not once the cluster has given out ids: see [turns-1](turns-1.md).

**Test.** `test_new_nodes_start_after_an_outage_and_then_only_the_survivor`, and `slurm/slurm_cluster_gives_up_with_one_machine`.

**Cost.** None.

**Left.** The future of an unfinished `submit`, and a `run` after any `submit`, still raise when too few nodes are left: `slurm/slurm_future_gives_up_with_one_machine`.

mends-2 is the same remainder: since [turns-1](turns-1.md), any `submit` keeps a cluster on its nodes.
