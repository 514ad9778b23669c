# plugs-3: `Cluster(slurm=True, archive=...)` gave up when one machine was left

**Found** by a model that worked as a tester.

**How it showed.** One of two machines was lost, and `cluster.run` raised "too few nodes are left".

**Cause.** Only `adhex.run` started new nodes.

**Fix.** `Cluster.run` does it, for all threads and later calls, and `adhex.run` has no code of its own for it. It does not once the cluster has given out ids: see [turns-1](turns-1.md).

**Test.** `test_new_nodes_start_after_an_outage_and_then_only_the_survivor`, and `slurm/slurm_cluster_gives_up_with_one_machine`.

**Cost.** None.

**Left.** The future of an unfinished `submit`, and a `run` after any `submit`, still raise when too few nodes are left: `slurm/slurm_future_gives_up_with_one_machine`.

mends-2 is the same remainder: since [turns-1](turns-1.md), any `submit` keeps a cluster on its nodes.

**A second fix, taken back.** With 7861586d, a `Cluster` that had given out an id started a spare node beside its leader once one node was left, and that spare held the second copies. Both cases then held on a real Slurm.
But the spare may share the survivor's machine, so a step could be shown as saved while it lay on one machine. That weakens a promise to cure a refusal, so we removed it, and the bug is open.

**Not built.** Moving the futures to new nodes in Python must keep their ids, keys and order across two clusters, and the last such attempt gave [a wrong answer](turns-1.md). Letting the leader go back to single copies, which are not shown as saved, is the sound cure. It touches the rule of saved steps in some twenty places.
