# usage-3: a spacing from an image made a taken velocity a conductivity

**Found** by a model that tested plain use.

**How it showed.** A continued fit on a finer grid ended at 0.539 m/s for 0.6, and its `job.json` gave another result.

**Cause.** The fix of guesses-8 compared only a stated spacing.

**Fix.** It finds the grid first.

**Test.** `test_a_velocity_stays_one_on_a_spacing_that_an_image_gives`, and the case `spacing_from_an_image_loses_the_velocity`.
