# turns-4: a user whose first job lacked nodes lost her turn

**Found** by a model working as a tester. The fix of [crowd-2](crowd-2.md) had missed it.

**How it showed.** Ana's first job waited for a node, and her second for memory. She held nothing, yet twelve later jobs of Bob's went first.

**Cause.** The waiting line counts each job's threads against its user's later jobs, also if it can't start.

**Fix.** A job that lacks nodes or disks leaves its turn to its user's next job, within the pass. Leaving such jobs out of the count was rejected on paper: once the nodes were back, a whole sweep would have stood before other users' jobs.

**Tests.** `Passing.EndsForAJobBehindOthersThatLackNodes`, and `sharing/stream_passes_a_user_whose_first_job_lacks_nodes`. `Passing.IsNoRightOfAUserWhoseFirstJobsLackNodes` guards against the opposite mistake. No test has a first job that lacks disks.

**Cost.** None in speed. The place that `status` forecasts for the second job still counts the first.
