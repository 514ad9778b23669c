# guesses-1: a function's velocities were tuned for a table that its job ignores

**Found** by a model that tested the fixes of sites and velocities.

**How it showed.** With `[fit]` bounds and no `dt`, a gradient job's function had 12 times the job's loss, or was refused. The fix of fits-2 caused it.

**Cause.** The bounds serve only to choose the step, but the tuner took them for a fit's.

**Fix.** Such bounds are no rivals of the velocities, and the function tunes the forward job at the chosen step.

**Test.** The case `function_is_tuned_for_an_ignored_fit`, which is quick.
