# orders-10: a `restore` that no other keeper could note returned with its disk

**Found** as a lead by a model that read the code. It was then shown on real nodes.

**Seen.** `restore` is given while one keeper is off and the other can't write. Its disk is then replaced by an empty one, the three restart, and a job is saved. When the first disk returned at a later restart, its records replaced the others, and the job was gone.

**Cause.** An order waits only 10 s for its notes. With no note, the restart added no mark, so the order's line was the later one. To refuse such an order would leave no way out for keepers with broken disks.

**Fix.** A restart adds a mark whenever a keeper has another disk than its seat's. The returning line is then a rival, and gives way or stays apart. That mark sets no copy aside.

**Test.** `Lines.ARestoreThatNoOtherKeeperCouldNoteDoesNotReturnEither` and the case `keepers/unnoted_restore_returns`. Both failed before. `Lines.ARestartWithAnEmptiedDiskSetsNothingAside` watches the cost.

**Cost.** A field is appended to the roster. If such a restart must begin again, or a former keeper's copy is from before two of them, a sound copy may be set aside.

**Left.** The unnoted `restore` itself is undone by that restart. By reading, no mark is added if the stand-in is an older image of the same disk.

**Since then,** [the rule of saves](../records-saves.md) has replaced this mark.
