# guesses-7: a continued `scale` lost the fitted ratio unsaid

**Found** by a model that tested the fixes of sites and velocities.

**How it showed.** With another guess than the earlier fit's, a misfit of 0.0093 became 3.3 with no note.

**Cause.** Another guess and the earlier result itself were one case, which needs no note beside a factor.

**Fix.** They are two. Another guess is the user's order, as for any field, and gets the same note.

**Test.** The quick case `continued_scale_loses_the_ratio`.

**Cost and what is left.** The earlier numbers, given as uniform arrays, count as another guess, so they get the note and not the refusal.
