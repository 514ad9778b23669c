# receipts-5: a job never got its returned node back

**Found** by a model that checked its clients' records against the promises. 0.4.0 has it.

**How it showed.** It made 6 steps a second for 180, beside the idle node, while another job waited for memory.

**Cause.** Freed memory was kept for waiting jobs, whether or not they could use it.

**Fix.** That does not hold for a job that a fault has left short.

**Test.** `Memory.OfANodeThatReturnsGoesToItsJobWhileAnotherJobWaitsForAll`, and `sharing/cramped_job_never_gets_its_node_back`.

**Cost.** None.
