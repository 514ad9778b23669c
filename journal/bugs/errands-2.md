# errands-2: one silent connection made an upgraded fit start afresh

**Found** by a model that tested the fixes of [outside-11](outside-11.md) and [outside-6](outside-6.md), which caused it.

**How it showed.** One read of the folder in which 0.4.0 had begun the fit stalled. The fit started from 0, and later runs never looked there again.

**Cause.** A folder was passed over for any error, and the request was not repeated ([errands-7](errands-7.md)).

**Fix.** It is passed over only for a lasting refusal, such as that of cold storage. Any other error refuses the run, as in 0.4.0.

**Test.** `test_no_fit_starts_afresh_for_an_error_that_may_pass`, and `upgrades/one_failed_read_restarts_an_upgraded_fit`.

**Cost.** An I/O error in another job's folder refuses a new fit.
