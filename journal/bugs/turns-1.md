# turns-1: after a lost node, a Slurm `Cluster`'s ids named other jobs

**Found** by a model that worked as a tester. The fix of [plugs-3](plugs-3.md) caused it, and no release had it.

**How it showed.** Four submits around a loss got the ids 1, 2, 2 and 3. `future(2)` gave another job's result, and `results()` listed two jobs.

**Cause.** `Cluster.run` started a new cluster, whose ids begin at 1.

**Fix.** A `Cluster` keeps its nodes once it has given out an id: by `submit`, through a copy, or in an error's note. `run` then raises when too few are left, as in 0.4.0. That undoes a part of plugs-3's fix.

**Test.** `test_an_id_names_the_same_job_after_a_loss`, and `archives/new_nodes_give_ids_to_other_jobs`.

**Cost.** Such a program must be started again, and then goes on from its archive.
