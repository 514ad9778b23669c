# lines-4: a keeper that was off during a rollback and the next upgrade never joined

**Found** by a model that tested the fix of [keepers-5](keepers-5.md), which caused it.

**Seen.** `status` warned of a fork for good.

**Cause.** 0.2.0's `restore` drops the marks and notes no order, so nothing overruled that keeper's dead line.

**Fix.** A roster keeps the generation that it took over from the older release. If that is a setback's leap above a dead line of the same cluster life, and it has two voters, it counts as an order.
Its present generation would not do, since restarts raise that above a rival's (keepers-6).

**Test.** `Lines.AKeeperThatMissedARestoreByAReleaseWithoutMarksJoins`, which also requires the keeper to stay apart if there was no leap.
