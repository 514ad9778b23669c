# connectors-23: `SLURM_EXACT=1` kept all nodes from starting

**Found** by a model that worked as a tester.

**How it showed.** srun said that `--exact` and `--whole` exclude each other.

**Cause.** srun takes its defaults from the environment.

**Fix.** srun gets none of the variables that contradict adhex's options, or that send the tasks' reports to a file.

**Test.** `test_a_default_of_srun_does_not_contradict_its_options`, and the case `exact_default_stops_the_nodes`.

**Cost.** None.
