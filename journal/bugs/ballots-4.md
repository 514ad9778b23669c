# ballots-4: seats-4 remained after a late `forget`

**Found** by a model that tested the fix of [seats-4](seats-4.md). The drained machine was forgotten only after new ones had joined. The first machine then lost its disk, and `status` had no warning.

**Cause.** Disks were doubted at a `forget` that left one machine, but it is the drain that leaves it with the only copies.

**Fix.** Every command that changes a node looks whether one machine is left, and doubts the disks that stay.

**Test.** `FirstMachinesWord.IsNotEnoughOnceAllOthersWereDrained`, and `keepers/late_forget_hides_a_missing_disk`.

**Left.** By reading, a machine that is left alone because the other was forgotten for its long absence is not doubted.
