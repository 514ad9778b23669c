# latches-6: an emptied keeper at another node's address stops a restart

**Open.** **Found** by a model working as a tester.

**How it showed.** An emptied keeper and a node that was no keeper had each other's address after a power cut. Nothing was served after 90 s.

**Cause.** The fix of [admin-15](admin-15.md) renamed only a node whose guessed name had a seat.

**Not built.** Renaming every new folder whose machine has a silent seat. A second node of a keeper's machine would then take that keeper's name whenever it is 3 s late, and stand in for it with an empty disk. That can lose a job, where this bug only waits. The rule needs proof that the seat's address has left the machine, and that the node has never joined.

**Case.** `keepers/keeper_with_a_workers_address_stops_the_restart`.
