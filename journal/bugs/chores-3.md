# chores-3: `forget` refused the keepers that a `restore` waited for

**Found** by a model that tested real nodes. The wait for them, itself a fix, had caused it.

**Seen.** A backup from before two keepers joined is restored on an emptied node, and those two die before they hear that it is done. Nothing was saved. `status` said to forget them, and `forget` said that there was no such node.

**Cause.** The restored records have no record of them, and `forget` only changed records.

**Fix.** `forget` makes a record for a keeper that the order waits for. It has no address, and the node may join again.

**Test.** `Moving.AKeeperThatARestoreWaitsForCanBeForgottenThoughItHasNoRecord`, and the case `keepers/unknown_keepers_cannot_be_forgotten`, which failed before.

**Cost.** A field is appended to `RecordsHealth`.
