# judge-4: downloads deposed leader after leader

**Found** by a model that checked its clients' records against the promises.

**How it showed.** 120 `adhex result` of one job with a record of 4 MiB deposed 38 leaders in 100 s, with no fault.

**Cause.** Each call loaded the whole record from etcd, on the four threads on which the leader's renewal waited too. Clients asked again after 1 s.

**Fix.** Commits, and reads of the claim, have threads of their own. The event thread still begins each renewal, so a leader that hangs still goes.
`queues/result_reader` makes one load for all who want a record, runs three at most, and keeps the last 16 MiB. The case now ends in 9 s under one leader.

**Tests.** `Load.ACommitDoesNotWaitForLoads`, `LargeRecords.AreLoadedOnceForAllWhoAsk`, and the case `downloads_depose_every_leader`.

**Cost.** Four more threads on each node, and those records in the leader's memory.
