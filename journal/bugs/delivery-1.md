# delivery-1: a near node with no leader hid a live cluster that was far away

**Found by** a model that tested the fixes of the client. No release had it.

**How it showed.** The client was near a node that was cut off, and 300 ms from the two that served. `status` failed after 30 s, and `submit` waited.

**Cause.** The fix of network-10 greets nodes side by side. The near node won every race, and the time for a greeting grew only if no node greeted.

**Fix.** Once an outage has lasted 3 s, the nodes that were outrun get a race of their own, of 2 s. Doing so at once would slow every election that a dead leader causes.

**Cost.** In an outage with a silent node, a client may notice its end 2 s later.

**Test.** `tests/cluster/test_far_nodes.py`; the case `nodes/near_node_without_a_leader_wins_every_race`.
