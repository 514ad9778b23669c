# plugs-3: `Cluster(slurm=True, archive=...)` gave up when one machine was left

**Found** by a model that worked as a tester.

**How it showed.** One of two machines was lost, and `cluster.run` raised "too few nodes are left".

**Cause.** Only `adhex.run` started new nodes.

**Fix.** `Cluster.run` does it, for all threads and later calls, and `adhex.run` has no code of its own for it. It does not once the cluster has given out ids: see [turns-1](turns-1.md).

**Test.** `test_new_nodes_start_after_an_outage_and_then_only_the_survivor`, and `slurm/slurm_cluster_gives_up_with_one_machine`.

**Cost.** None.

**What that left.** The future of an unfinished `submit`, and a `run` after any `submit`, still raised when too few nodes were left. mends-2 was the same remainder.

**Second fix.** A `Cluster` that has given out an id keeps a spare node ready beside its leader (`client/spare_node`). It starts when one node is left, has no memory for jobs, and holds the second copies. The cluster is then the same one, so ids, keys, queues and other processes' copies of it all stay as they are. The spare may share the survivor's machine. That is the leader's machine, with which the whole temporary cluster ends in any case.

**Not built.** Moving the futures to new nodes in Python must keep their ids, keys and order across two clusters, and the last such attempt gave [a wrong answer](turns-1.md). Letting the leader go back to single copies touches the rule of saved steps in some twenty places.

**Test.** `test_futures_go_on_with_the_last_machine`, `slurm/slurm_future_gives_up_with_one_machine` and `slurm/one_earlier_submit_ends_a_slurm_run`.

**Left.** If the program's `TMPDIR` is in memory there is no spare, and the future raises as before. A cluster that has given out ids does not take back a machine that it has given up.
