# orders-11: `status` could warn of a fork though nothing was lost

**Found** by seed 2759 of the keepers' model, the only one of 10,000. Real nodes have not shown it.

**Cause.** The write that gave a second keeper its vote reached only that keeper's disk, and both stopped. The first restarted alone, and took another second. Two voters counted as having saved, so the former second stayed apart.

**Fix.** [Saves are counted](../records-saves.md), and counting begins with one more write of the roster, after the vote is confirmed. No disk has that write unless both know of the vote.

**Test.** `Lines.OneWhoseVoteReachedOnlyItsOwnDiskHasSavedNothing`. It replaces the case that ran seed 2759, since any change to the guard moves a seed's story.

**Cost.** One write, whenever the records go from one voter to two.
