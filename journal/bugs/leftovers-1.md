# leftovers-1: an outage leaves a function's paused job on the cluster

**Open.** A model found it, checking the record of requests against the promises. No fix was tried.

**How it showed.** Two JAX programs that ended normally left six cancelled jobs. Nothing was lost or wrong.

**Cause.** `PausedJob.discard` tries for 5 s, and never again. The cluster then cancels the job, but does not remove it. A fix could try again at the next call and at `close`.

**Test.** `clients/outage_leaves_a_paused_job`, which is expected to fail.
