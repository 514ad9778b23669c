# porters-3: a keeper that had lost its name blocked its own seat

**Found** by a model that worked as a tester. 0.4.0 has it too.

**How it showed.** One of three machines had named itself, and came back with an empty disk. Its old name kept the seat, so the next fault stopped the cluster.

**Cause.** The third seat is given up only for a successor, and no node on a machine with a seat could be one, not even for that very seat.

**Fix.** The seat of a node that is down no longer counts against its own successors.

**Tests.** `Seats.ThatOfADeadNameGoesToAnotherNodeOfItsMachine`, and `keepers/renamed_machine_gets_no_seat`.

**Cost.** None known.
