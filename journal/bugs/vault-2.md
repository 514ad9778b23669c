# vault-2: after a restore, another end of a job counted as its archived result

**Found** by a model that tested the operator's tools.

**How it showed.** A backup made a finished fit run again, and cancelling that run deleted the archived result. The restore was undone, and `status` said `has: the result`. The fit came back cancelled.

**Cause.** A new leader believed the last head's list of complete jobs by their ids. And any end replaced all earlier ones.

**Fix.** A head has sums over its complete jobs' ends, one for every 64 ids. A leader believes it only where its own records give the same sum, and never across a setback. Other jobs are behind until their folders have been compared. An end with arrays stays until the job is removed. If the present end lies beneath another, it is written again.

**Rejected, on paper.** The test for a setback alone: disks that are rolled back leave no trace of one.

**Test.** `ClusterArchives.ARestoreGivesThePresentEndAndNoOtherEndFreesAResult`, and `archives/stale_end_counts_as_archived`.

**Cost.** After a setback, and once after the upgrade from 0.4.0, all jobs are compared, at up to 16 a second. A job with several results takes room for each. Heads have a new field.
