# plugs-4: a passing outage of the script's machine ended a fit

**Found** by a model that worked as a tester.

**How it showed.** That machine was off the network for 70 s. adhex exited with 1, "Unable to contact slurm controller".

**Cause.** The other nodes counted as lost, and the one further srun came within the same outage.

**Fix.** `Step::start` waits out an outage of the controller. The first restart takes all machines that can be reached. Only a second falls back on the survivor, so a machine whose node keeps dying can't make it loop.

**Test.** `test_new_nodes_start_after_an_outage_and_then_only_the_survivor`, and `slurm/short_outage_ends_a_slurm_fit`.

**Cost.** If a machine is really lost, the restart first waits for srun to fail on it.
