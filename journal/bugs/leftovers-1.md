# leftovers-1: an outage leaves a function's paused job on the cluster

**Found** by a model, checking the record of requests against the promises.

**How it showed.** Two JAX programs that ended normally left six cancelled jobs. Nothing was lost or wrong. In a later audit, a power cut of 6 s came between the cancelling of a job and its removal, and the program ran for 17 s more.

**Cause.** `PausedJob.discard` tried for 5 s, and never again. The cluster then cancels the job, but does not remove it.

**Fix.** A `Cluster` remembers those jobs, and tries again when it submits or lists jobs, when it is closed or dropped, and at exit. A longer first try would only move the limit. A thread of its own would either delay the exit or be running during it.

**Not reached.** If the outage lasts until the program has ended, the job stays as `cancelled`. Only the cluster could remove it then.

**Test.** `python/outage_leaves_a_paused_job`.
