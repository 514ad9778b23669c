# second-6: after the upgrade, an archived fit with long keys started again

**Found** by a model that worked as a tester.

**How it showed.** 0.6.0 said that the archive had nothing of the job.

**Cause.** The fit had recorded no keys ([second-5](second-5.md)), and 0.6.0 prepares a fit to signals otherwise than 0.5.0.

**Fix.** New jobs always have keys. An earlier fit without them is taken if its checksum agrees. Otherwise, if it has the same inputs, unknowns and iterations, the command stops and names its folder. It is not taken, since nothing shows whether the user has changed a weight or a site.

**Test.** `Source.TheSameArraysWithOtherValuesOrNoKeysLeaveItUnsure`, `test_another_job_starts_afresh_and_one_in_doubt_stops`, and the case `long_keys_lose_an_archived_fit`.

**Cost.** Such a fit must be finished with its own release, or begun again by hand.
