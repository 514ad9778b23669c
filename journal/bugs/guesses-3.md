# guesses-3: a pinned fit dropped an earlier fit's site

**Found** by a model that tested the fixes of sites and velocities.

**How it showed.** A fit that continued another with `pinned = true` began at a misfit of 1.31 for 0.0095.

**Cause.** A pinned stimulus took up no earlier source.

**Fix.** At first it only got a note. Now a site is treated as a field that is not fitted again: if the job still has the earlier `center` and `start`, it is held where the earlier fit left it.
Another `center` is the user's order. So is the pinning of a site that had entered or strayed over two radii, which the verdict advises. Those keep the note.

**Test.** `test_a_pinned_site_stays_where_the_earlier_fit_left_it`, and the case `pinning_undoes_the_fitted_site`.

**Cost.** Such a job, and its function, give another result than in 0.2.0.
