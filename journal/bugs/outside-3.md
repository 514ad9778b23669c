# outside-3: a fit that lost several nodes started again, though its archive had the last iteration

**Found** by a model that tested Slurm, S3 and shared folders.

**How it showed.** Six of eight nodes died with 20 evaluations archived, and the fit went back to evaluation 0.

**Cause.** A job's own archive was read only when the job was admitted.

**Fix.** Whenever a job's record and its position are both behind its archive, the leader holds it back and takes up the furthest sound save (`archive/archived_job_recall.cpp`). That covers a gradient's steps too. A new leader learns from its first listing how far the archive is.

**Test.** `ArchivedGradient.ItTakesFromItsArchiveWhatAllNodesHaveLost`, and `archives/lost_nodes_send_a_fit_behind_its_archive`. The simulator's audit had allowed a save from a job's own archive only before its first epoch. It now applies the rule for the cluster's archive: a later epoch, and the running one must end.

**Cost.** One more epoch. If the archive fails just then, the job waits up to three times 20 s for it. The result's `recoveries` are then those of the archived state, with the resumption.

**Left.** One state is tried three times at most. A fit that a lasting cluster holds for a lost piece does not start again, and so does not look.
