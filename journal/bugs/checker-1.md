# checker-1: a result that was released as saved could lie in one zone

**Found** by a model working as a tester of 0.6.0.

**How it showed.** The second of two zones was resumed while the leader's news did not reach one node. All 12 pieces that this node wrote lay only in the first zone, and the result was released as saved. It was lost with that zone.

**Cause.** A writer counted zones by its own view, and the leader trusted every write of an epoch that had begun after the second zone returned.

**Fix.** Each write reports its two holders, and the leader counts their machines and zones by its own members ([the design](../vouchers.md)). What lies in one zone is looked up, and its holders are told to copy it.

**Test.** `VouchersOfTwoZones.*` and `FourHolders.*`. The simulator's audit used to excuse one zone if any node's view had only one. For what is newly shown or released, it now goes by the leader's view alone.
