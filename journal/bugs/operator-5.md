# operator-5, operator-6, records-12: orders outlived their commands

**Found** by two models, one testing the operator's tools and one the records.

**Seen.** A refused `restore` replaced the backup of one that was under way, and the cluster served another's jobs. A `restore` that was ended with Ctrl-C ran when its node woke.
A command waited for 15 minutes for a node that had been killed.

**Cause.** Orders were plain files under fixed names. Nothing tied an order to its backup, its answer, its command or the process that took it.

**Fix.**

- A command locks `records/` before it writes anything, so a second one is refused.
- An order has an id, which its answer repeats, and its backup's checksum. The node reads the backup once, when it takes the order.
- The command and the node each lock one byte of the order's file, and can see the other's lock without taking it. The node looks just before it closes anything. The command stops waiting when the node's lock goes.

Having a starting node answer a leftover order would not have helped where the node stays down.

**Tests.** `Orders` in `tests/unit/etcd`; `test_an_order_ends_with_its_command` and `test_a_second_restore_is_refused_and_changes_nothing`.

**Cost.** The command must be of the node's release. An order whose node has begun to close the records is carried through, even if the command ends then.
