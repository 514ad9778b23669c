# attics-4: an emptied archive's id was given again

**Found** by a model that tested the fix of [hunches-4](hunches-4.md), which had missed it.

**How it showed.** Disks were rolled back, and the operator emptied the archive while the nodes ran. The next job got the id of an archived one.

**Cause.** The leader took its next id for safe once it had listed a folder, even one with later jobs.

**Fix.** Such a folder makes the next id unsafe, and the records keep that there was an archive (`ClusterArchive::note_if_read`).

**Test.** `test_old_disks_give_no_id_twice_once_their_archive_is_emptied`, and `archives/emptied_in_place_gives_an_id_again`.

**Cost.** Ids jump once, as they do under a new leader.
