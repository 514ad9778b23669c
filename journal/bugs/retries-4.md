# retries-4: one throttled read made an upgraded fit start afresh

**Found** by a model that tested the fix of [errands-2](errands-2.md). That of [outside-11](outside-11.md) caused it.

**How it showed.** One read of the folder in which 0.4.0 had begun the fit got 400 `ThrottlingException`. The fit started from 0, and later runs never looked there again.

**Cause.** Nearly every 4xx answer counted as a lasting refusal, for which a folder is passed over.

**Fix.** Only `InvalidObjectState` and `KMS.DisabledException` count as lasting. Any other answer refuses the run, and the next run looks again.

**Test.** `test_no_fit_starts_afresh_for_an_error_that_may_pass`, and `upgrades/one_throttled_read_restarts_an_upgraded_fit`.

**Cost.** `AccessDenied` for another job's folder refuses a new fit, as in 0.4.0.

**Left.** One of those two codes for the fit's own earlier folder still starts it afresh, with a note.
