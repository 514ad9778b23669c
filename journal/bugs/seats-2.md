# seats-2: a second zone that is too full for etcd blocks `remove` and `result`

**Open.** **Found** by a model that tested the fix of [witness-1](witness-1.md), which caused it. That fix stays, since it prevents a loss.

**Cause.** Every reply about a job waits for a witness. A keeper whose disk another program has filled could be one, since its etcd frees 128 MB of log as it ends. But the next etcd allocates those 128 MB again, and ends for lack of a few kilobytes for its database. `status` warns, and draining the full nodes ends the wait.

**Failed attempt.** With under 192 MB free, a member got sparse files, through a seccomp filter that made `fallocate` fail. That cured the first case below, but caused [ushers-2](ushers-2.md), and was undone.

**Not chosen.** Punching a hole into etcd's spare file races with its first writes, and with its change to that file.

**Not tried.** A ballast file of the node's own, beside sparse logs. A read needs no witness if its record had one, but a new leader does not know that. A removal can't be confirmed without one, since the first zone's loss would bring the job back without its pieces.

**Tests.** `keepers/full_zone_forbids_remove`, and `keepers/zone_that_stays_full_forbids_remove`, in which the other program takes the freed room too. Both are expected to fail.
