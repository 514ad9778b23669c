# records-3: with two machines, saved jobs were on one disk

**Found** by a model that reviewed the records.

**Seen.** Results said `saved`. The first machine's disk was lost, and every job with it.

**Cause.** Two machines had one keeper, and `saved` looked only at the pieces.

**Fix.** Two machines have two keepers, and older clusters grow by themselves. While the roster has one voter, `submit` waits and no result or step shows as saved, unless the cluster has only ever had one machine.
That covers the moments after `restore` and `accept-loss` too. Only a cluster that was made with one machine can be drained to one keeper, which is how it moves to another.

**Tests.** `test_two_machines_outlast_either_disk`; `Calls.NothingIsSavedWhileTheRecordsHaveOneVoter`; `Seats.OnceTwoKeepersSaveEitherDiskMayBeLost`.

**Cost.** Two machines serve only while both are up. Before, results could be read while the second was down.
