# latches-6: an emptied keeper at another node's address stops a restart

**Open.** **Found** by a model working as a tester.

**How it showed.** An emptied keeper and a node that was no keeper had each other's address after a power cut. Nothing was served after 90 s.

**Cause.** The fix of [admin-15](admin-15.md) renamed only a node whose guessed name had a seat.

**Case.** `keepers/keeper_with_a_workers_address_stops_the_restart`.
