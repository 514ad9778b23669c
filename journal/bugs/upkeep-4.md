# upkeep-4, upkeep-3: a job that ended with no result left no trace of what it was

**Found** by a model that tested the operator's tools.

**How it showed.** A job was running at a backup, and was then saved. After the restore it ran again and was cancelled. Fourteen minutes later its inputs were freed, so undoing the restore
gave a result without its mask (upkeep-4). The key of a job of 0.2.0 was refused once this release had cancelled that job (upkeep-3).

**Cause.** Only unfinished jobs and results' records name inputs, and only they hold the job with which a key's file is compared.

**Fix.** A job that ends with no outcome keeps a result's record with only the job in it, if it is from before a setback or from an earlier release.
One step away, the *backup* may lack what the replaced records name: it has the job as cancelled, or as waiting for its cotangent. Such a job holds back all inputs, as a forgotten one does,
until it is removed or gets its cotangent again.

**Tests.** `Setbacks.AJobThatIsCancelled*`, `Upgraded.AJobThatIsCancelledIsStillGivenByItsKey`, and the cases `undone_restore_has_lost_a_results_inputs` and `key_of_an_upgraded_job_is_refused`.

**Cost.** Those jobs keep their inputs and their record's room until they are removed.

**Left.** `accept-loss` can't know of a cotangent that its copy lacks, so that one input may be freed if its caller has gone.
