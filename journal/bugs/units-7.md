# units-7: a job that gave back machines lost the work since a save that was under way

**Found** in 0.6.0 by a model working as a tester. With syncs of 1 s, a job lost up to 10,300 steps. With sound disks, 30 of 45 drains lost some. A second tester found it as checker-3.

**Cause.** The epoch ended at the first record after the order, even of a save that the blocks had long passed.

**Fix.** It ends only at the record of the save at which the blocks have halted. They now also halt at the save that opens a beat, and at a fit's iteration.

**Test.** `Departures.ASaveThatWasUnderWayDoesNotEndTheEpoch` and its neighbours, and the simulator's `--tight`.

**Cost.** A move may wait for one more save. For unconnected tissue, see [rota-1](rota-1.md).
