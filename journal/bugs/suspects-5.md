# suspects-5: removing one job deleted another job's archived result

**Found** by a model that tested a review's suspicions.

**How it showed.** All disks went back to a snapshot, and ran one job without the archive, which so got an archived job's id. With the archive back, removing the new job freed both folders.

**Cause.** Any folder was freed whose id the records had passed and did not keep. A folder was known for another job's only while a kept job had its id.

**Fix.** A removal is recorded with its folder's name, until a head says the same (`Sweeper`). A folder that neither explains is listed as a forgotten job's, and a restore brings it back. Folders whose ids were given again are handed from head to head, and `status` warns of them.

**Rejected, on paper.** Handing on the list alone: it misses a new job that is removed before the archive is back.

**Test.** `ClusterArchives.OnlyAJobsOwnRemovalFreesItsFolder` and `ALaterLeaderFreesWhatWasRemovedWhileItHung`, and `archives/removal_frees_another_jobs_archive`.

**Cost.** One small record for each removal, for some seconds. A job that was removed while the cluster had no archive must be removed again once it is back.
