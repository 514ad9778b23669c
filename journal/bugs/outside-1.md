# outside-1: the job was never requeued when its script's machine was lost

**Found** by a model that worked as a tester.

**How it showed.** The first of three machines dropped off the network. Slurm gave it up, and kept the job running on the other two, with no script. With the machine set down by hand, the job failed.

**Cause.** Under `--no-kill`, Slurm 22.05 only takes a failed machine out of the job, even if it has the script.

**Fix.** The tasks requeue the job (`app/slurm_task.cpp`, `client/slurm_job`). They take turns to greet the leader. If it is silent, or their input closes without a farewell, they ask Slurm. They requeue only if the script's machine has left the job, and the job is running or ends because its script was killed. Slurm may kill the command first, and the script then exits with an error of its own. That counts too while the tasks' input stays open, which it does not after a crash of the command. The first fix missed that order, which is rare unless it is forced.

Dropping `--no-kill` was weighed and not chosen: the loss of any machine would then send the job back to the queue. A first farewell was a newline, with which the cluster's file ends too.

**Test.** `test_tasks_requeue_a_job_whose_script_has_fallen_silent` and `test_a_killed_script_is_requeued_only_for_its_machine` in `tests/archive/test_slurm.py`, and `slurm/losing_the_scripts_machine_is_never_requeued`.

**Cost.** One greeting every 5 s for the whole allocation, and one `squeue` as often while the leader is silent. After a kill of the command, each task calls `squeue` once.

**Left.** If the machine is lost while no nodes run, as between two commands, nobody requeues the job: `slurm/losing_the_scripts_machine_between_runs`.
