# outside-5: after a machine had failed, the next `run --slurm` hung

**Found** by a model that worked as a tester.

**How it showed.** A script ran two fits on four machines, and one failed during the first. The second waited for ever. If Slurm did not know of the loss yet, it failed.

**Cause.** srun was asked for `SLURM_JOB_NUM_NODES` machines, and Slurm never updates that.

**Fix.** `Step::start` asks `squeue` for the job's present machines. It tries again without any on which srun's launch failed, and if the list changes while srun waits. srun kills the tasks of a failed launch, so a task makes its folder only once it has the cluster's file. Without an answer from `squeue`, the variable counts as before.

**Test.** `test_a_machine_that_was_lost_earlier_is_left_out`, and `slurm/a_lost_machine_stops_the_next_run`. A loss that Slurm did not know of was tried on a real Slurm too.

**Cost.** A `squeue` and a `scontrol` at each start. It depends on the wording of srun's error, as in Slurm 22.05.
