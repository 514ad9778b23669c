# orders-14: a disk from before a fresh start can hold up a restart after a `restore`

**Open.** Seed 20230 of `ForkFaults.WhatAnOrderDropsIsSetAside` found it. `status` names the fork, and the model serves once the operator has ended it.

**Seen.** A `restore` on n0 has just gained its second keeper when n0 gets a disk of the former cluster life. Two more orders follow, of which one fails and the other gives way. Nothing is then served for 1,000 s.

**Cause.** Not found.

**Test.** `keepers/model_waits_for_a_former_disk`, which is expected to fail.
