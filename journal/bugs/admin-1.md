# admin-1: keepers that started on empty disks gave old ids again

**Found** by a model working as a tester.

**How it showed.** All nodes started on empty folders, as when their volumes mount late. A second job got the id 1, and `adhex result 1` gave each user the other's result, with exit code 0.

**Cause.** Every founding took [its ids from the clock](../ids-from-the-clock.md) but a first generation's, and empty keepers always found a first generation.

**Fix.** The burden of proof is turned round. Ids come from the clock unless the founder's folder has `records/first-start`. Only the `cluster up` that has made the cluster's file writes that, and the founding removes it.

**Not chosen.** Such a file beside the `cluster.toml` of `cluster init`, or a date in it. That folder is copied to machines and into images, so the evidence would come back with an empty disk. The archive can't tell either, since a cluster may have none.

**Tests.** `test_empty_disks_give_no_id_twice`. Three tests of what happens when ids do clash relied on the fault. They now put the file there themselves, since 0.6.0's data may still have such ids. So do the cases that name their jobs 1, 2 and 3.

**Cost.** A cluster from `cluster init` has ids of 15 digits from its first job on.
