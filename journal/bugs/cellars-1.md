# cellars-1: an old copy of the archive won when the sound node's mount failed

**Found** by a model that tested the fix of [wardens-6](wardens-6.md).

**How it showed.** Two of three nodes saw an old copy, which was refused until the third's mount hung for 40 s. A job that was shown as archived was then lost.

**Cause.** A machine counted as heard even if its listing had failed. The records then named the copy's head for good.

**Fix.** Only a machine that has listed a folder counts as heard.

**Test.** `ClusterArchives.OneSoundNodeBarsACopyOfTheSameTermAndAnOlderOneWhileItsMountFails`, and `archives/hung_mount_lets_an_old_copy_win`.

**Cost.** A node without the mount bars an archive that was rolled back, as a silent one does: see [cellars-3](cellars-3.md). Beside such a node, an emptied archive stays a stand-in, so all nodes list its heads at each look, and a last machine can't use it.

**Since replaced** by the fix of [seams-3](seams-3.md).
