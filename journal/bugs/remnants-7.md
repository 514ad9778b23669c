# remnants-7: a Python `Cluster` on Slurm stayed on one machine

**Found** by a model that tested the fix of [turns-2](turns-2.md), which left it.

**How it showed.** After two outages within ten minutes, the cluster went on with its survivor. A later job that needed all three machines was refused, although they were sound again.

**Cause.** Only the call that had moved to the survivor could take the other machines back.

**Fix.** Any `run` that the survivor refuses tries all machines. So does the first `run` after ten minutes, and the first `submit`, after which the nodes stay for good. None does so while a job without an archive is under way, since new nodes would lose it. Runs in other threads go on from their archives.

One supervisor for the allocation would also cure [plugs-3](plugs-3.md), and was not built. Its leader would have to go back to single copies while it runs, which no cluster does today. The other way is to move futures to new nodes in Python. That must keep their ids, keys and order across two clusters, and the last such attempt gave [a wrong answer](turns-1.md).

**Test.** `test_a_cluster_takes_its_machines_back`, and `slurm/slurm_cluster_stays_on_one_machine`.

**Cost.** Any bad input restarts the nodes once while the cluster is on one machine. A machine that always hangs holds up a job every ten minutes.
