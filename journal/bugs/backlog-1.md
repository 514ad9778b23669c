# backlog-1: a new leader with long queues answers no `status` for over 90 s

**Open.** The run of all long cases found it.

**How it showed.** 3,000 jobs of 1,024 stimuli wait, and the leader is killed. The next one lasts, but all 280 calls of `status` in 90 s failed. A `cancel` then worked. That was so twice, at a load of about 100 on 32 cores. A third run, with priority over most other work, held: 240 of 405 calls failed, and all researchers were then served.

**Cause.** Not traced, and no fix was tried. Probably the leader is still loading the jobs, which it does in slices and before it answers.

**Test.** `scale/new_leader_with_long_queues`, which is expected to fail, and may hold by chance.
