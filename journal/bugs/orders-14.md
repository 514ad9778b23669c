# orders-14: an order that gave way made its disk count as damaged

**Found** by seed 20230 of `ForkFaults.WhatAnOrderDropsIsSetAside`.

**How it showed.** After a `restore`, n0 got a disk of the cluster's former life. Two more orders followed, and nothing was served for 1,000 s.

**Cause.** n3 had just got a seat, but no copy yet. Its `accept-loss` gave way, and left it with a rival's copy. Any such copy counted as damage, so two of three disks were bad, and the restart said that too much was lost. The warning of a fork hid that.

**Fix.** An order lists every generation that its disk had held. If the present one is not among them, and it has no other save, it replaced nothing, and its disk counts as one that has got no copy yet (`replaced_nothing_of`).

**Test.** `ForkFaults.AnOrderThatReplacedNoCopySpoilsNoDisk`, `RivalOrder.*`, and `keepers/model_waits_for_a_former_disk`.

**Cost.** None.

**Wrong guess.** That the former life mattered. Its disk counted as an empty one would have.
