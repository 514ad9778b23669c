# keepers-8: one flipped bit in a keeper's `etcd-version` stopped the cluster's restart

**Found** by a model that tested the fix of [operator-15](operator-15.md), which caused it.

**Seen.** "3.4" read "3.5", that node exited, and after a power cut the others waited for it.

**Cause.** The note had no redundancy.

**Fix.** It names the release twice, and the earlier of the two counts.

**Test.** `Version.NoFlippedBitMakesAFolderSeemNewer` flips each bit.

**Left.** The note that 0.2.0 wrote names it once. That became [lines-5](lines-5.md).
