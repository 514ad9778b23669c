# seams-3: unmounted node lets an old copy win

**Found** by a model working as a tester. It is open.

**How it showed.** If one node lacks the mount and the archive was once emptied, an older copy can take the true folder's place, and a restore then lacks archived jobs. A fix for another such loss caused this.

**Cause.** The fix of [cellars-1](cellars-1.md), by which a failed listing is no answer. The case holds in a build without that condition in `witness.cpp`.

**Test.** `seams/unmounted_node_lets_an_old_copy_win`, which is expected to fail.
