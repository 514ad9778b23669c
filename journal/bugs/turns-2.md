# turns-2: a second short outage ended a Slurm job for good

**Found** by a model that worked as a tester.

**How it showed.** The script's machine was twice off the network for 35 s. A job that was too large for one machine then exited with 2.

**Cause.** After [plugs-4](plugs-4.md), all machines got one second chance, and then the survivor ran alone for good.

**Fix.** The survivor runs alone only if new nodes are lost within ten minutes. If it can't hold the job, all machines are tried again. Always taking all was not chosen: one machine that hangs each time would stop a job that fits on the other.

**Test.** `test_new_nodes_start_after_an_outage_and_then_only_the_survivor`, and `slurm/second_outage_ends_a_slurm_job`. No test waits the ten minutes.

**Cost.** A job that needs a machine which keeps failing tries until its time limit. After two losses within ten minutes, a job that fits stays on the survivor.

**Left.** So does a Python `Cluster` then, which refuses later jobs that are too large for that machine.
