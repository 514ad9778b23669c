# residue-12: no warning of third copies that had no room

**Found** by a model that worked as a tester.

**How it showed.** Three of five disks were too full for a result. `status` had no warning, and the loss of the two others took the result.

**Cause.** Pieces that waited for room were left out of what a node reports.

**Fix.** Nodes report them, and `status` has a warning of its own for them, since only the operator can end it. It does not keep dead nodes from being forgotten.

**Test.** `ThirdMachine.WithoutRoomForItsCopiesIsWarnedOf`, and `disks/no_warning_of_third_copies_without_room`.

**Cost.** One more field in the nodes' reports.
