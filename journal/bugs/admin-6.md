# admin-6: the upgrade from 0.5.0 did not bear one damaged disk

**Found** by a model working as a tester of 0.6.0.

**How it showed.** Three nodes took their names from their folders. One lost its folder `records` as they stopped for the upgrade, and nothing was served afterwards.

**Cause.** Seats of 0.5.0 name no machine, and a name from the node's own folder did not count.

**Fix, test and cost** are those of [rolls-3](rolls-3.md). The case `keepers/damaged_keeper_stops_the_upgrade` runs the real 0.5.0.
