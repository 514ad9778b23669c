# flakes-3: three tests failed by chance on busy cores

**Found** by CI, which refused a commit for the first two, and by a run at a load of 170.

In each the test's set-up could miss its own premise, and the product did right. No assertion on the product has changed.

| test | cause | fix |
|---|---|---|
| `Keeper.EtcdsLeadGoesToALeaderThatIsFarAway` | The leader was slow only while the test slept, and not while it asked etcd who leads. On busy cores that was most of the time, so six late answers in a row were rare. It took 32 to 81 s of its 90 | A thread keeps the leader slow throughout. It takes 6 s at the same load |
| `test_a_node_that_slept_through_a_fresh_start_forgets_its_jobs` | It needs its job on the node that is no keeper. Placement prefers that node unless it has measured clearly slower, as it may on busy cores | If the job went elsewhere, a new cluster is made before the fault is injected |
| `test_with_one_disk_that_works_nothing_is_saved_or_released` | If the nodes notice their failing disks before `submit` arrives, the inputs are on one sound disk, and `submit` rightly waits | The disks are then healed, and fail again. A pause of 15 s before the first `submit` takes that path |

The second cause is inferred from `Occupancy::candidates`: the failure did not repeat.

**Cost.** None.
