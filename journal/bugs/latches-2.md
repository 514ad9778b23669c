# latches-2: a job that had run on without its input stayed refused after that returned

**Found** by a model that tested the fix of [stitches-5](stitches-5.md).

**How it showed.** The input was lost while the job ran, and its saves later. It gave way to other jobs, and stayed refused though the input had been sent again.

**Cause.** A job has one search for copies. The look for all items of its unshown save took every turn, and spent it on a lost checkpoint, so the look for the input never had one.

**Fix.** While a job is set aside, the leader looks only for what it cannot compute again.

**Test.** `Sharing.SuchAJobGoesOnThoughItsLastSaveWasNeverShown`, which failed before, and `disks/job_that_ran_on_stays_refused_after_its_input_returns`.

**Cost.** The shown step of such a job does not advance until it is no longer refused.
