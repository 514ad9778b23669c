# connectors-15: a notice that came before the command was lost

**Found** by a model that worked as a tester.

**How it showed.** The script did other work first. The fit ran into the time limit, and the job was never requeued.

**Cause.** Slurm gives its notice once, and only to steps that are running.

**Fix.** Once a job with an archive is submitted, the step asks Slurm for the time left. It gives itself the notice 60 s before the end, or after half of the time if that is later. It asks again first, since the limit may have been raised.

**Test.** `test_a_run_that_slurm_gives_no_notice_takes_one_from_the_limit`, and the case `notice_before_the_command_is_lost`.

**Cost.** Two calls of `squeue`. A run with an archive and no `--signal` ends up to a minute earlier, with its state archived.
