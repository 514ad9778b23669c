# residue-15: the first machine returned without its disk, and all warnings ended

**Found** by a model that worked as a tester.

**How it showed.** While a cluster grew, its first machine started with an empty folder. 1,826 of 1,920 pieces were only on the absent disk, and `status` had no warning.

**Cause.** A node says that its pieces have two copies if it finds none that lacks one. The leader took that for a word about the earlier disk.

**Fix.** If a node restarts before it has given that word, its disk is recorded as in doubt. `status` warns until the leader has itself found all pieces of all jobs, and names the first job that lacks one (`leader/doubted_disks`). The search is the one that precedes forgetting a node.
An identity for each disk was considered and not built. An older state of the same disk has the same identity, and the warning for a dead disk would never end.

**Test.** `FirstMachine.ThatReturnsWithoutItsPiecesIsWarnedOfUntilTheyAreBackOrNotNeeded`, and `saves/first_machine_without_its_disk_ends_the_warning`.

**Cost.** One more field in a node's record. After such a restart with the right disk, the warning lasts a second and 0.1 s for each kept job.
