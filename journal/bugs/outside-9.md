# outside-9: one task's time limit requeued a whole array

**Found** by a model that worked as a tester.

**How it showed.** The last task of an array got its notice. A cancelled task came back, and a running one lost its machines.

**Cause.** The manual's script requeued `$SLURM_JOB_ID`, which for the last task is the array's id.

**Fix.** In an array the script names `ARRAY_TASK`, and so do the tasks of [outside-1](outside-1.md). The variant with `sbatch` passes the task's index.

**Test.** `test_the_manuals_script_requeues_only_itself_and_unless_cancelled`, and `slurm/a_time_limit_requeues_a_whole_array`.

**Cost.** Users must copy the script's last two lines anew.
