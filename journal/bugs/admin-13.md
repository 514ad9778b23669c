# admin-13: replacing machines in turn dropped the records that a `restore` had set aside

**Found** by a model working as a tester.

**How it showed.** After a `restore`, three machines were replaced one by one, as the manual says. A forgotten job's pieces were copied on, but no machine had its records, so the restore could not be undone.

**Cause.** Only a drain handed the backups on. [That was chosen](../last-copies.md) so that what the operator deletes stays deleted.

**Fix.** Each keeper gives its backups to the other keepers, by the drain's own code (`store/backups`). It remembers which process has confirmed which backup, and asks only a new one again. So a replaced machine gets them at once, and the operator can still delete them from all keepers.

**Wrong first try.** A keeper that had just got a backup offered it up to 2 s later, and so brought back one that had just been deleted. It now offers it at once.

**Not chosen.** A note on each disk of the backups that it once had. It is one more stored format, only to keep a backup deleted on some keepers while it stays on others.

**Test.** `Repair.BackupsOutlastKeepersThatAreReplacedInTurnUntilTheyAreDeleted`.

**Cost.** Each keeper holds the backups of all, which may be one for each keeper and restore. While it has any, it lists their folder every 2 s. A backup that is deleted on some keepers only returns at their next restart.
