# crowd-4: small jobs waited for a fit that showed 100% too early

**Found** by a model working as a tester.

**How it showed.** During a fit's fourth search, while Bob waited for its memory, Cy's tiny job took up to 27 s.

**Cause.** The fit's progress allowed for three searches. It then seemed to have no time left, and no job may pass in no time.

**Fix.** A small job passes whenever large ones keep the waiting job out, whatever time they seem to have left. Searches after the third share one more part of the progress, each adding less than the last.

**Tests.** `Passing.IsOpenToSmallJobsWhileALargeOneOnlySeemsToBeDone`, `Starts.EverySearchAddsToTheProgressAndNoneCompletesItEarly`, and `sharing/small_job_waits_for_a_fit_at_100_percent`.

**Cost.** The waiting job may start later by one small job's run. The progress of a fit with several beats in doubt leaps if three searches were enough.

**Left.** A fit's last run for its frames has no share in its progress, and `placement::evaluations` counts one search. Neither holds up a small job any longer.
