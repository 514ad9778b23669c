# receipts-2: a job stayed on a draining or stalled node

**Found** by a model that checked its clients' records against the promises. 0.4.0 has it.

**How it showed.** Another job held the other nodes' spare memory. After 75 s the job had not moved, though a kill of its node moved it in 1 s.

**Cause.** The rebalancer looked only at free memory, and only the scheduler takes spare memory back.

**Fix.** If the job fits once the others are at their least, it ends its epoch at a save. The scheduler then places it as after the node's loss.

**Test.** `Sharing.AJobLeavesADrainingNodeForAnothersSpareMemory`, and `sharing/drain_waits_for_anothers_spare_memory`. The test first gave all jobs one length; the job then left, and rightly waited for the others.

**Cost.** The job may stand still until it has memory, where it used to go on, on the node that it should leave.
