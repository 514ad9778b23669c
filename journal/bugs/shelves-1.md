# shelves-1: old records buried an archived result

**Found** by a model that tested the fix of vault-1.

**How it showed.** A stopped fit's result was archived. All disks then went back to a snapshot in which it still ran, and `restore --archive` gave it as running. Restoring an old backup on new machines first did the same.

**Cause.** The fix of [vault-1](vault-1.md). We had guessed that the present records should always win, so any unfinished job outranked its archived end.

**Fix.** A result is outranked only if a restore has replaced records that had it (`ForgottenRecord::revived`). Otherwise it stands, and `status` says `has: an earlier result`. A cancelled or refused end is still always outranked.

**Test.** `ClusterArchives.OnlyARestoreThatKnewOfAResultTakesItBack`, and `archives/old_records_bury_an_archived_result`.

**Cost.** A new field in the records.

**Left.** Once the job has ended again, a restore gives that end. The earlier result's files stay.
