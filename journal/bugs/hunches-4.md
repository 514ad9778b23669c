# hunches-4: a restore dropped a job and did not list it

**Found** by a model working as a tester.

**How it showed.** Disks that were rolled back gave an id again. `restore --archive` brought back the earlier job under that id, and said nothing of the new one.

**Cause.** The list of forgotten jobs compared ids alone.

**Fix.** It compares their tokens too.

**Test.** `test_a_restore_lists_a_job_whose_id_the_archive_has_for_another`.

**Cost.** None.

## The id that was given twice

**How it showed.** After that restore, the newer job's id gave the earlier job's result.

**Cause.** Only a leader whose archive failed skipped ids. One with no archive, or with an empty one, did not.

**Fix.** The records keep that the cluster has had an archive. A leader that then has none, or finds it empty, skips ids once (`skip_ids_of_former_archive`). The newer job is forgotten like any that the archive lacks, and its arrays are kept.

**Rejected.** Settling it at the restore. Both users have been given the id by then, so either choice wrongs one.

**Test.** `test_old_disks_give_no_id_twice_without_their_archive`, and `vault/restore_replaces_a_newer_job`. Two tests need an id that is given twice, and now take their snapshot before the cluster has an archive.

**Cost.** Ids jump by 500,000 to a million when an archive is taken away, or a new leader finds it emptied. One more field in the records.

**Left.** Disks from before the cluster had an archive, or from 0.4.0, hold no trace of it. Started without it, they still give its ids again. The case shows that with `early`.
