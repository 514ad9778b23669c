# rungs-3: a job that repeats a fit may weigh its durations otherwise

**Found** by a model working as a tester.

**How it shows.** A gradient job that continues a fit of 0.4.0 has a loss of 0.69 for that fit's misfit of 2.24. One with only `continue_from` in its `[fit]` has 2.23 for a new fit's 0.705.

**Cause.** The lower default of [dials-2](dials-2.md) follows from the new job's `parameters`, and not from the fit that it continues.

**Fix.** The default is 1 in every job, since [conduction is fitted apart](../fits-of-repolarisation.md). A job that repeats such a fit of 0.5.0 must state that release's 0.1.

**Test.** `test_a_fit_and_its_function_weigh_durations_alike`, and `continued_jobs/repeated_fit_has_another_loss`.
