# wardens-6: an old copy of the archive won while the sound node was paused

**Found** by a model that tested the fix of [ballots-2](ballots-2.md).

**How it showed.** Two of three nodes saw an old copy. It was refused until the third was paused for 3 s, and at once after an upgrade. A job that was shown as archived was then lost.

**Cause.** Only a rival that was heard could stand against a folder. And with no recorded term, every copy counted as recent.

**Fix.** A folder whose heads are all before the recorded one is refused while any machine is unheard. With no recorded term, the folder with the later head outweighs the other.

**Wrong first try.** That alone left the case failing. The archive still had the copy's last head, so the sound node passed for its witness. A node that sees a later recorded head now dissents.

**Test.** `ClusterArchives.AnOldCopyIsUsedOnlyOnceNoMachineCanSeeALaterOne` and `AStaleCopyIsNotUsedByRecordsThatNameNoHead`, and `archives/refused_stale_copy_wins_at_a_pause`.

**Cost.** An archive that was itself rolled back is not written until each machine has answered or is forgotten. At an upgrade, one node's wrong folder with jobs and a later head stops the archive until it is mended. `status` names the node.

**Left.** At the upgrade itself, an old copy wins if no node that sees the archive answers.

**Since replaced** by the fix of [seams-3](seams-3.md).
