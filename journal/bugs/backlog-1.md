# backlog-1: a new leader with long queues answered no `status` for over 90 s

**Found** by the run of all long cases.

**How it showed.** 3,000 jobs of 1,024 stimuli wait, and the leader is killed. The next one lasted, but all 280 calls of `status` in 90 s failed, at a load of about 100 on 32 cores.

**Cause.** A leader loaded every unfinished job's spec before it answered anyone. Those were 550 MB, and etcd's gateway gives about 12 MB a second on calm cores. Two thirds of that time are etcd's own, so quicker parsing would not have been enough.

**Fix.** It loads all other records, and the specs of the jobs that have begun. Then it serves, and reads the rest in pages of 2 MiB (`queues/spec_reader`). Jobs that a call or the scheduler waits for come first. Queues of under 2 MiB are still read before it serves.

**Test.** `Crowds.ANewLeaderServesLongBeforeItHasReadLongQueues`, and `overload/new_leader_with_long_queues`.

**Cost.** One more load at each change of leader.

**Left.** Until a queue has been read, its new jobs neither start nor upload inputs, since they must leave room on the disks for those before them. Meanwhile `expected_start` takes unread jobs to need no time, and no input is freed.
