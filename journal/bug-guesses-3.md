# guesses-3: a pinned fit dropped an earlier fit's site without a word

**Found** by a model that tested the fixes of sites and velocities.

**How it showed.** A fit that continued another with `pinned = true` began at a misfit of 1.31 for 0.0095.

**Cause.** A pinned stimulus takes up no earlier source, and nothing said so.

**Fix.** `pinned` orders that the stimuli stay as given, and a user may well pin a site that a fit has moved wrongly. So the job does what it says, and a note names each earlier site that is not taken up. The manual now says so.

**Test.** The quick case `pinning_undoes_the_fitted_site`.

**Cost and what is left.** To pin the fitted site, give its keys as the stimulus.
