# crowd-2: one user's stream of jobs kept another's waiting without end

**Found** by a model working as a tester.

**How it showed.** Ana's short job needed nearly all memory. Bob kept four jobs in his queue. Minutes after the jobs before hers had ended she still waited, and 16 later ones had started.

**Cause.** A job passed if its ideal time was below the longest measured time left of any running job. That counted earlier passers, so each made the window for the next, and it counted jobs that were not in the way. The new tests found a second cause. Between users who held equally much, the lower id went first. So once the cluster had been emptied for her, the next job of an older sweep took it.

**Fix.** `placement/leeway` finds the jobs that really keep the waiting one out, by planning it without some. A job passes only if those were running when the wait began, or have twice its work. No estimate of time enters that bound. A job of any length starts in memory that the waiting one will not use. Among equal users, the one who has waited longest goes first.

**Tests.** `Passing.*`, and `SharedCluster.AJobThatNeedsAllMemoryStartsAmidAStreamOfOthers` under `tests/sim/sharing_audit`. They run on a simulated clock, and always fail without the fix. The case is `sharing/later_jobs_pass_a_waiting_user_for_ever`.

**Cost.** Nodes stand idle while the last passers end. For n running jobs, the first job that waits for memory is planned about 2 log n times more in each pass.

**Left.** A new leader counts the running jobs as found, so each election allows one more round of passers. Users who hold fewer threads still go first. Jobs may pass while a job that keeps the waiting one out is paused, since its caller may be waiting for them.

**What failed.** The bound alone was loose on machines four times slower than the model: ten passers piled onto the nodes, and slowed the jobs whose end was awaited. Their estimates are now scaled by how late those jobs are. Telling passers by their ids needs no note, but would let all of an older sweep pass.
