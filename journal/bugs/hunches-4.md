# hunches-4: a restore dropped a job and did not list it

**Found** by a model working as a tester.

**How it showed.** Disks that were rolled back gave an id again. `restore --archive` brought back the earlier job under that id, and said nothing of the new one.

**Cause.** The list of forgotten jobs compared ids alone.

**Fix.** It compares their tokens too.

**Test.** `test_a_restore_lists_a_job_whose_id_the_archive_has_for_another`.

**Cost.** None.

**Left.** Old disks that start without their archive can't know that the id was used. One id holds one job, so the other is only in the records that the restore sets aside.
