# vault-12: a new cluster's first `status` did not ask for the restore

**Found** by a model that tested the operator's tools.

**How it showed.** For its first moments it had no warning of an earlier cluster's archive, so a script could skip the restore. No job was taken.

**Cause.** The leader answered before it had looked at the archive.

**Fix.** In a cluster that has never had a job, `status` waits for that look, for up to 3 s.

**Test.** `ClusterArchives.AnEmptySuccessorsFirstStatusAsksForTheRestore`.

**Cost.** That wait.
