# vault-8: `restore --archive` let the clean-up delete the inputs of a job that it forgot

**Found** by a model that tested the operator's tools.

**How it showed.** A queued job had not been archived, since one node lacked the mount. After the restore, `status` did not list it, and its inputs were deleted 12 minutes later.

**Cause.** As in [vault-4](vault-4.md): the head's last id covered the job, so it was dropped from the list of forgotten jobs. It had no arrays by which to be noticed.

**Fix.** That of vault-4. The jobs that an archive is known to lack are also put on that list, in case the replaced records are lost and some nodes are not.

**Test.** Those of vault-4, and `archives/unarchived_job_loses_its_inputs`.

**Cost.** After the loss of every machine, the jobs that the archive lacks are listed as forgotten too, and no input is freed until they are removed.
