# shelves-2: after a restore, a new job waited behind the comparison of all old ones

**Found** by a model that tested the fix of vault-2.

**How it showed.** With 800 archived results, a job that ended after `records restore` was not in the archive 20 s later. `status` did count it as behind.

**Cause.** The fix of [vault-2](vault-2.md) made all jobs due, and they took their turns by id.

**Fix.** Ended jobs that the last head had as complete come after all others.

**Test.** `ClusterArchives.ANewJobGoesAheadOfThoseThatAreOnlyCompared`, and `archives/new_job_waits_behind_the_comparison`.

**Cost.** On a busy archive, old jobs count as behind for longer.
