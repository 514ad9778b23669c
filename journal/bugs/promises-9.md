# promises-9: a failed sync left files that nothing freed

**Found** by a model, checking a record of requests against the promises.

**How it showed.** After a third of one node's syncs had failed, 83 files of removed jobs stayed on its disk.

**Cause.** If the folder's sync failed after the rename, the file was there but not listed. A removal that failed was forgotten too.

**Fix.** The store removes the file of a failed write, unless it replaced a listed copy. The disk tries a failed removal again every 5 s, until the name is written anew.

**Test.** `Copies.AFailedSyncLeavesNoFile`, `DataFolder.ARemovalThatFailsIsTriedAgainUnlessTheFileIsWrittenAnew`, and the case `a_failed_sync_leaves_files_for_good`. The simulator's failing disks now leave such files.

**Cost.** None.
