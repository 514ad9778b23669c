# outside-6: one second of S3's SlowDown lost the state at a notice

**Found** by a model that tested Slurm, S3 and shared folders.

**How it showed.** Writes got 503 for one second. `run` gave up 2 s after SIGTERM, and 236,800 saved steps were gone.

**Cause.** The S3 client paused for 0.6 s in all, and never repeated a 4xx. A job that was ending bore one failure.

**Fix.** The client backs off, with jitter, for 15 s after a broken transfer, 307, 408, 409, 429, 500, 502, 503, 504 or `RequestTimeout`. A job that is parked or has a result keeps trying until its archive has failed for 20 s, in a folder too.

**Considered.** Trying until the process is killed. The length of the notice is unknown, and the preview needs some of it.

**Test.** `test_an_error_that_passes_is_waited_out`, `Archives.AnErrorThatPassesCostsNoStateAtEitherEnd`, and `archives/one_second_of_slow_down_loses_a_gradient`.

**Cost.** A job whose archive has just begun to fail for good ends up to 20 s later, or about 45 s with a bucket that keeps throttling.

**Since.** [errands-1](errands-1.md) moved the long wait from each request to its callers.
