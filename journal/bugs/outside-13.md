# outside-13: the nodes requeued a job again after its `scancel`

**Found** by the model that wrote the fix of [outside-1](outside-1.md), which caused it. No release had it.

**How it showed.** The script's machine was set down, and the nodes requeued the job. A `scancel` in the next 30 s was undone.

**Cause.** Until Slurm kills the tasks, the job keeps the state and the reason that made them requeue it.

**Fix.** A task requeues only while Slurm's count of restarts is that of its own run.

**Test.** `test_each_run_of_a_job_is_requeued_once`, and `slurm/scancel_after_the_nodes_requeue_is_undone`.

**Cost.** One more `scontrol` before a requeue.
