# recovery-7: one machine whose computations hang got sound jobs refused

**Found** by a model, in a review of recovery.

**How it showed.** With three sound nodes of four, a fit was put on the sick one three times, and was refused.

**Cause.** A hang or a failed check named no node, so it counted against the job.

**Fix.** The fault names its node. The job avoids that machine from then on, and the list is recorded. If it does not fit without them all, it takes the earliest back. So three failures with no save between are on three machines, unless no other can hold the job. A node's first failure does not count towards the twenty in all. Once the job has got further elsewhere, a node that hung is `defective` for five minutes or until it restarts, so later jobs don't each pay a minute. A model that loops everywhere marks no node.

**Test.** `TimedFaults.AMachineOnWhichEveryComputationHangsCostsOnlyTime`, two tests of `Defects`, and the case `one_hung_machine_refuses_a_fit`.

**Cost.** One passing fault keeps a job off that machine for the rest of its run.

Left: a damaged message is blamed on the node that finds it. A sender that spoils only messages to other nodes can still get a job refused, with its preview.
