# outside-11: an old job's unreadable object refused every new fit

**Found** by a model that tested Slurm, S3 and shared folders.

**How it showed.** A finished gradient's objects were in cold storage. An unrelated fit in the same bucket exited with 2.

**Cause.** A new fit reads every other job's inputs' entry, in search of its own start under an earlier release. Any error there was fatal.

**Fix.** A folder that is refused for good (see [errands-2](errands-2.md)) is passed over, if the archive itself can still be listed. The command prints a note that names it.

**Test.** `test_a_new_fit_needs_nothing_of_another_job`, and `archives/an_old_jobs_cold_object_refuses_every_new_fit`.

**Cost.** If the unreadable folder is that of this very fit under an earlier release, the fit starts afresh. The folder stays.

**Left.** Python does not log the note.
