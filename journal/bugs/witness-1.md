# witness-1: jobs were confirmed with their records in one of two zones

**Found** by a model that worked as a tester.

**How it showed.** Zone b had one machine, whose etcd was cut off. After 5 s, jobs were confirmed and released again. With zone a, 3 of 3 were lost.

**Cause.** `Witnesses` asked for no witness if every node of the other zones had a defect. An etcd that can't follow is such a defect, so the fault switched its own guard off.

**Fix.** A witness is needed whenever two zones are up, as for pieces. The exception had hidden a second flaw: a node with any defect got no seat while a sound one was free in any zone. Without the exception, a zone that was only short of memory or disk would have held up all jobs, and `remove` too. So such nodes now get a seat if no sound one could be a witness (`last_witnesses`).
The keepers also went by each node's zone, and the pieces by its machine's. Both now go by the machine's. `status` says when jobs wait for a witness.

**Test.** `Witness.*` on the keepers' model, which had no witnesses or defects before, and `disks/record_stays_in_one_zone`.

**Cost.** Availability: while no node of the second zone can run etcd, jobs wait until it is mended or drained. `status` and `drain` are still answered.

**Left.** A leader outside the zone with most seats counts its own member as the witness. Whether every supported etcd syncs before it answers was not tried.
