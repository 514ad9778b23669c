# admin-7: `remove` confirmed ids that no job ever had

**Found** by a model working as a tester.

**How it showed.** After a restart, the operator dropped one of an id's 15 digits. `remove` printed "removed" and exited with 0. The id stayed in the record `state/forgotten` for good.

**Cause.** Any id that a jump had skipped counted as a forgotten job's, and a jump skips up to 10^14. The same held after a `restore`.

**Fix.** A skipped id can be removed only if the replaced records named it, or its arrays have been noticed on a node or in the archive. Those are the ones that `status` lists. Any other gets the error of `status` and `cancel`. Removing a job twice still succeeds.

**Test.** `Setbacks.AnIdThatWasOnlySkippedCannotBeRemoved`.

**Cost.** After `accept-loss`, a forgotten job can't be removed while all nodes with its arrays are down.
