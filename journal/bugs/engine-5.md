# engine-5: one wild time made a fit's bits depend on its threads

**Found** in 0.6.0 by a model that worked as a tester. The loss differed in its last bits between 1 and 4 threads.

**Cause.** If one beat's offset moved far in the screening, all beats that ran beside it were screened again about new offsets.

**Fix.** Only such a beat gets a new alignment.

**Tests.** The quick case `fits/wild_time_ties_a_fit_to_threads`.
