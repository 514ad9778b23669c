# outside-10: a cancelled job requeued itself

**Found** by a model that worked as a tester.

**How it showed.** slurmd stalled on the script's machine during `scancel`, and the job was pending again.

**Cause.** Another machine's task passed its SIGTERM on, so adhex exited with 143 before the shell had its own signal. `scontrol requeue` takes a cancelled job.

**Fix.** The script requeues only if Slurm does not show the job as ending. Asking `squeue` caused [turns-5](turns-5.md).

**Test.** `test_the_manuals_script_requeues_only_itself_and_unless_cancelled`, and `slurm/scancel_requeues_if_the_first_machine_is_slow`.

**Cost.** Users must copy the script's last two lines anew.

**Left.** A `scancel` in the moment between that question and the requeue is still undone. We know of no form of `scontrol requeue` that takes only a running job.
