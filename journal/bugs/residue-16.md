# residue-16: a job that started as another ended was planned with too few checkpoints

**Found** by a model working as a tester, from a known issue.

**How it showed.** On small disks, a gradient that was submitted just after a cancel kept 11 to 13 checkpoints, and 24 after a wait.

**Cause.** A node tells of its room at most every 10 s, and only after a large change. Its last word still counted the ended job's saves.

**Fix.** With its room, a node now tells what each job's checkpoints take. The leader adds back those of the jobs that have ended.

**Test.** `Calls.AJobThatFollowsACancelledOneGetsTheRoomOfItsCheckpoints`, and `saves/job_after_a_cancel_keeps_few_checkpoints`.

**Cost.** A small map in each node's record.
