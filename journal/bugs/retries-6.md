# retries-6: after a restore, the last machine did not use its archive

**Found** by a model that tested the fix of [shelves-5](shelves-5.md).

**How it showed.** Two of three machines were lost, and an old backup was restored. The jobs stayed behind.

**Cause.** The restore set `shared_term` back to a term whose heads had been deleted.

**Fix.** A setback keeps the later of the two terms. A restore from the archive records the term of its last head.

**Test.** `ClusterArchives.TheLastMachineKnowsItAfterRestoringAnOldBackup`, and `archives/last_machine_loses_the_archive_at_a_restore`.

**Cost.** None.

**Since replaced** by the fix of [seams-3](seams-3.md).
