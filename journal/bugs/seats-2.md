# seats-2: a second zone that is too full for etcd blocks `remove` and `result`

**Found** by a model that tested the fix of [witness-1](witness-1.md), which caused it. That fix stays, since it prevents a loss.

**Cause.** Every reply about a job waits for a witness. A keeper whose disk another program has filled could be one, since its etcd frees 128 MB of log as it ends. But the next etcd allocates those 128 MB again, and ends for lack of a few kilobytes for its database. `status` warns, and draining the full nodes ends the wait.

**Failed attempt.** With under 192 MB free, a member got sparse files, through a seccomp filter that made `fallocate` fail. That cured the first case below, but caused [ushers-2](ushers-2.md), and was undone.

**Not chosen.** Punching a hole into etcd's spare file races with its first writes, and with its change to that file. A read needs no witness if its record had one, but a new leader does not know that. A removal can't be confirmed without one, since the first zone's loss would bring the job back without its pieces.

**Fix.** The earlier tries all helped the next member to start. But the first need not end: etcd allocates its log ahead, and only its database lacked room. The node now allocates 8 MiB beyond the end of that file, and tops it up (`reserve_growth` in `etcd/allowance`).

**Tests.** `test_a_keepers_database_grows_on_a_disk_that_another_program_has_filled`, and the cases `keepers/full_zone_forbids_remove` and `keepers/zone_that_stays_full_forbids_remove`.

**Cost.** 8 MiB of each keeper's disk.

**Left.** A keeper that restarts while its disk is full may still find no room: see [ushers-2](ushers-2.md). Nor does the reserve help on a file system that copies on write.
