# tending-3: after a restore from the archive, `status` was clean while most results were on no machine

**Found** by a model working as a tester of 0.6.0.

**How it showed.** 150 jobs were restored. `status` had no warning while over 100 results had no piece on any node. The operator gave the cluster a new, empty archive, and those results were gone.

**Cause.** The leader reads restored results back one at a time. The nodes count only pieces that one of them holds, so nothing said that the archive had the only copy.

**Fix.** The restore marks the record of each ended job that has arrays. The leader takes the mark off once it has read back that job's outputs and inputs, and `status` warns while any mark is left. So the warning stands from the first answer on, and under every leader.

**Test.** `ClusterArchives.StatusWarnsUntilRestoredResultsAreOnTheNodes`.

**Cost.** One small write of the records for each restored job.
