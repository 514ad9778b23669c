# seats-2: a second zone that is too full for etcd blocks `remove` and `result`

**Open in part.** **Found** by a model that tested the fix of [witness-1](witness-1.md), which caused it. That fix stays, since it prevents a loss.

**Cause.** Every reply about a job waits for a witness. A keeper whose disk another program has filled could be one, since its etcd frees 128 MB of log as it ends. But the next etcd allocated those 128 MB again, and ended for lack of a few kilobytes for its database.

**Fix.** With under 192 MB free, a member gets sparse files. etcd has no flag for that, but does so where `fallocate` is not supported, so a seccomp filter gives it that answer. The keeper's allowance now counts the blocks of its log, not the length.

**Not chosen.** Punching a hole into etcd's spare file races with its first writes, and with its change to that file.

**Tests.** `test_a_keeper_starts_without_room_for_a_whole_file_of_etcds_log`, and `seats/full_zone_forbids_remove`.

**Cost.** Such a member holds no room in reserve until it next starts.

**Left.** The other program may take the freed room too: `seats/zone_that_stays_full_forbids_remove`. `status` warns, and draining the full nodes ends the wait.
A removal can't be confirmed then, since the first zone's loss would bring the job back without its pieces. A read needs no witness if its record had one, but a new leader does not know that. This was not tried.
