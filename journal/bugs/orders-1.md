# orders-1: an earlier order overruled a later one that had never heard of it

**Found** by a model, as what the fix of [lines-1](lines-1.md) left. It was shown on the model of etcd only.

**Seen.** A `restore` is given while a keeper is off, and both keepers that know of it are lost. The third goes on by `accept-loss`, and jobs are saved. Those records later lose two disks, and the first machine's disk returns. The last copy was set aside with no warning.

**Cause.** Neither order is among the other's marks, so each overruled the other's dead line.

**Fix.** An order carries the time of its command. If neither line knows of the other's order, the earlier does not overrule the later. The two stay apart, and `status` warns.

**Test.** `Lines.NorOfALaterOrderThatNeverHeardOfIt`.

**Cost.** A field is appended to the order and the roster. A clock that is behind can make such a pair stay apart where the later would have won.

**Left.** If the clocks differ by more than the time between the two orders, it is as before.
