# suspects-4: a run resumed from steps that were saved before a failed check

**Found** by a model that tested a review's suspicions.

**How it showed.** A check failed while the archive was away, and the leader was killed. No distrust mark was ever written, and the next run took up the suspect step.

**Cause.** Only the leader's memory said that a mark was owed.

**Fix.** `RunRecord::unmarked` says so, and is recorded with the end of the failed epoch. Each leader writes the marks that are owed. Until then, no step of that evaluation is archived or taken up.

**Test.** `ArchivedGradient.ANewLeaderWritesTheMarkThatAFailedCheckOwes`, and `saves/steps_before_a_failed_check_return`.

**Cost.** A field in records of format 6, empty in older ones. A new leader may write a mark twice, which gives up sound steps until the next is archived.

**Left.** If the archive stays away until the job or its cluster has gone, no mark can be written. The warning then tells the user to remove the folder.
