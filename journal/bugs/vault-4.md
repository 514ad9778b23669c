# vault-4: `records restore` deleted a saved result that it listed as forgotten

**Found** by a model that tested the operator's tools.

**How it showed.** A removed fit was brought back by a backup, and ended. The set-aside records were then restored. Within 45 s all files of the result were gone.

**Cause.** Only ids above the restored records' last counted as forgotten. Any lower id that they lacked counted as removed, though that removal knew nothing of the later result.

**Fix.** Each job of the replaced records that the restored ones lack is forgotten, whatever its id, and even if they have its removal (`Forgotten::add`). A setback that no leader has seen now hands its list on to the next, which two restores in quick succession used to drop.

**Test.** `Setbacks.AJobThatOnlyTheRestoredRecordsHaveRemovedIsForgotten` and `OneThatNoLeaderHasSeenHandsOnItsForgottenJobs`, and `archives/restore_deletes_a_saved_result`.

**Cost.** Such a job must be removed a second time.

**Left.** If the node can read no copy of the replaced records, the restored ones' removal stands on the nodes.
