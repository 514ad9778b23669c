# ushers-4: a node that was started twice does not stand in for a lost keeper

**Open.** **Found** by a model that tested the fix of [stewards-2](stewards-2.md), which does not reach it.

**How it shows.** A keeper that named itself loses its disk in a power cut. Its machine comes back under a new name, and restarts again before all keepers are up. The cluster then waits for the old name. So it does if the power is cut just after that machine has joined (`joined`). Starting it with an empty folder should end the wait, as in the control.

**Cause.** `node_for` takes only a node whose process began with no roster on its disk, and a node notes the roster as soon as it hears a keeper.

**Not chosen.** Letting any node at the address stand in. Addresses may be dealt anew after a power cut, and a keeper that is only late would then use up the one bad disk that three keepers bear.

**Not tried.** Noting on disk which seat had the node's address when its folder was made.

**Test.** `ushers/stand_in_that_restarts_stops_the_cluster`, which is expected to fail.
