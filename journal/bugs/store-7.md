# store-7: a running job stopped the scrub of everything else

**Found** by a model, testing the store.

**How it showed.** Beside a job of 256 blocks, damage to an older result and its input was not mended in 200 s.

**Cause.** The scrub went on to the next id, and each save's pieces sort after the last one's.

**Fix.** A lap skips what was written after it began. The first lap starts at a random piece and goes all the way round, so restarts favour none.

**Test.** `Copies.ARunningJobDoesNotHoldTheScrub`, and the case `running_job_stops_the_scrub`.

**Cost.** None.
