# suspects-8: a drain never moved a job that avoided all other machines

**Found** by a model that tested a review's suspicions.

**How it showed.** A job had failed a check once on each of two machines. A minute after the third was drained, it still ran there.

**Cause.** The rebalancer gave up if no plan did without the avoided nodes. Only the scheduler took any back, between epochs.

**Fix.** A job on a node that drains, or has notice, may move to nodes that it avoids or that stall, if even an idle cluster would have no other place for it (`Rebalancer::way_out`).

**Tests.** `HalfWorking.ADrainMovesAJobEvenToNodesThatItAvoids`, and `sharing/drain_waits_for_a_job_that_avoids_the_rest`.

**Cost.** None. A barred machine still gets no blocks.
