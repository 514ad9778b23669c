# ushers-4: a node that was started twice does not stand in for a lost keeper

**Found** by a model that tested the fix of [stewards-2](stewards-2.md), which does not reach it.

**How it shows.** A keeper that named itself loses its disk in a power cut. Its machine comes back under a new name, and restarts again before all keepers are up. The cluster then waits for the old name. So it does if the power is cut just after that machine has joined (`joined`). Starting it with an empty folder should end the wait, as in the control.

**Cause.** `node_for` takes only a node whose process began with no roster on its disk, and a node notes the roster as soon as it hears a keeper.

**Not chosen.** Letting any node at the address stand in. Addresses may be dealt anew after a power cut, and a keeper that is only late would then use up the one bad disk that three keepers bear.

**Failed attempt.** A node that began empty noted no roster in which another's seat had its address, so it was still new after a restart. Four lines in `Guard::learn` cured the case, also with `joined`.
It was not kept, since it turned a wait into a loss on the model of etcd. There n2 lagged, the power was cut, n1 came back with an old disk, and a new node got the address of n0, which was only late. With a restart of that node the keepers now wait for n0. With the attempt they served without confirmed writes.
Without that restart they do so already, which is the cost that [stewards-2](stewards-2.md) names. Nothing that the keepers can see tells that story from the case's, so any cure widens that cost, also a note of the seat on disk.

**Fix.** [A seat names its machine](../seats-and-machines.md), so the cure no longer widens the loss.

**Test.** `keepers/stand_in_that_restarts_stops_the_cluster`.
