# ushers-3: old machines that waited for their namesakes started a second cluster

**Found** by a model that tested the fix of [porters-1](porters-1.md), which missed it.

**How it showed.** All listed keepers were replaced under their names, and the old machines came back empty, with `--name`. They made new records once the cluster was stopped for 15 s, or at once if `--address` gave their IP numbers. `result 1` then gave another job's arrays.

**Cause.** A silent namesake was taken for a free name, though its whole cluster may have stopped. Addresses were compared as text.

**Fix.** A node that has met its namesake notes that in the file `namesake` of its folder. It waits until a leader's view shows no running node of that name, also after a restart. Addresses are compared by their numbers.

**Tests.** `test_a_namesake_waits_on_while_its_cluster_is_stopped`, and `keepers/waiting_namesakes_start_a_second_cluster`, also with `address`.

**Cost.** If the namesake is gone for good and the cluster can't serve without it, the operator must remove that file, as the node's message says. A waiting node asks for the view once a second.

**Limits.** Those of porters-1. Where the heirs have other names (`retired`), the case holds. But by reading, the search under the DNS name then races with the first start.
