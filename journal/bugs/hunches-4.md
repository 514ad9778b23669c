# hunches-4: a restore dropped a job and did not list it

**Found** by a model working as a tester. [Ids from the clock](../ids-from-the-clock.md) have since cured all of it, and replaced the second fix below.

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

**Test.** `test_old_disks_give_no_id_twice_without_their_archive`, and `archives/restore_replaces_a_newer_job`. Two tests need an id that is given twice, and now take their snapshot before the cluster has an archive.

**Cost.** Ids jump by 500,000 to a million when an archive is taken away, or a new leader finds it emptied. One more field in the records.

**Left.** Disks from before the cluster had an archive, or from 0.4.0, hold no trace of it. Started without it, they still give its ids again. The case shows that with `early`.

## Why that rest stays

Take disks that have never had an archive, and start them without one. Either they are the latest, or they are a copy whose original went on to give more ids. The disks and the settings are the same in both cases, so the cluster must give the same kind of id in both. To give none twice, it must therefore never give the next number after any start. Two ways were built and run:

| attempt | the case | a job between the snapshot and the first archive | why it was undone |
|---|---|---|---|
| skip ids once when a used cluster first has an archive | holds | fails as before | It only moves the border, and would make ids jump at every upgrade of a cluster with an archive |
| skip ids at each start of a cluster that has no archive | holds | holds | Each restart or new leader takes 500,000 to a million ids. A restore counts on under 50 million having been used since its backup (`most_unknown_ids`). So after about 70 restarts an ordinary restore could give ids twice, which is this bug for more users |

Random ids in place of counted ones would cure it. That changes the records, every command and the order of jobs. Nor can the restore settle it, as above. A client that holds the job's seal is not misled, and the restore lists the job that it replaces.
