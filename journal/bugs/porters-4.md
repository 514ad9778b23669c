# porters-4: spot machines that had left made a small cluster seat four keepers

**Found** by a model that worked as a tester.

**How it showed.** Four machines ran in three zones, and twelve more had come and gone. One zone had two of four keepers, so its loss stopped the cluster.

**Cause.** A cluster keeps three seats if two of its three zones have one machine each. Machines that were down counted there, though they can take no seat.

**Fix.** That rule counts only machines that have a seat, or could get one now.

**Tests.** `Seats.MachinesThatAreGoneCrowdNoZone`, and `keepers/departed_machines_make_four_keepers`.

**Cost.** A large cluster with two zones of one machine grows to five keepers while one of those machines is down, and shrinks again on its return. Departed machines still count towards sixteen, so a small cluster may have four or five keepers.
