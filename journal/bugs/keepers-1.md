# keepers-1 to keepers-4: holes in the lines and orders

**Found** by a model that tested the fixes of [records-1](records-1.md) and [operator-2](operator-2.md). Those caused the first.

| seen | cause | fix | test |
|---|---|---|---|
| 1. Ctrl-C of `restore` stopped a cluster that had one keeper off | The order looked for its command again after it had ended the members | It is carried through from then on | `Lines.AnOrderThatHasClosedTheRecordsIsCarriedThrough` |
| 2. With two disks of a grown cluster lost, the last keeper joined empty records, with no warning | A dead line's nodes joined any rival that served | With one listed keeper, a keeper with a copy joins only a line that an order has founded. Both sides warn | `Lines.TheLastSoundKeeperDoesNotJoinWhatOneEmptyDiskHasStarted` |
| 3. `accept-loss` on an empty node overlooked a former keeper's copy | Only seats and listed nodes were asked | An order, or a node that finds too much lost, also asks whoever has lately asked it | `Lines.AFormerKeeperThatIsNotListedIsAskedForItsCopy` |
| 4. An empty first machine beat an upgraded lone keeper by a toss | Both lines had one mark | With as many marks, the first keeper's line loses | `LoneLines` |

**Cost.** If a cluster with one listed keeper is made afresh, an old keeper's `records` must be moved away by hand.

**Left.** One voter, and later refusals: see [keepers-5](keepers-5.md).
