# units-10: a job whose result just misses the room starts, and holds its machines

**Found** in 0.6.0 by a model working as a tester. A result of 56 MiB, on disks with room for about 58, still waited on three nodes after 60 s.

**Cause.** The leader starts a job whose result may fit. Whether it does also depends on where its pieces fall: once two of three disks are full, the rest of the third is of no use.

**Fixed in part.** A job that has waited for room for about a minute gives up its machines to any job that wants them, and leaves a node that drains. While nobody wants them, it keeps its result in memory, and ends as soon as there is room. So its case still fails.

Exact figures from the nodes would not settle a close call. A margin of an eighth would, but would hold back results that fit.

**Test.** `OneAtATime.AJobThatWaitsForRoomGivesUpItsMachinesOnlyIfTheyAreWanted` and `FullDisks.AJobWhoseResultFindsNoRoomSaysThatItStandsStill`.
