# outside-7: one throttled read refused a resumed fit

**Found** by a model that tested Slurm, S3 and shared folders.

**How it showed.** Reads of packs got 503 for one second, and the job was refused with exit code 3.

**Cause.** `Restorer` tried again after a node's failure, and never after the archive's.

**Fix.** It tries for 20 s, and [the S3 client backs off](outside-6.md).

**Test.** Those of outside-6, and `archives/one_throttled_read_refuses_a_resumed_fit`.

**Cost.** An archive that can be listed but not read refuses the job 20 s later.
