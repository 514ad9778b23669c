# bits-6: in two zones, one cut link stops every request about jobs

**Open.** **Found** by a model working as a tester. The fix of [witness-1](witness-1.md) caused it, and stays, since it prevents a loss.

**Cause,** by reading. The second zone's only keeper can't reach etcd's leader, so it can witness nothing. The cluster's lead moves to the node that reaches both, but etcd's does not.

**Not tried.** Moving etcd's lead to the keeper that reaches most others.

**Test.** `bits/cut_link_between_two_zones_stops_all_jobs`, which still fails.
