# guesses-7: a continued `scale` lost the fitted ratio

**Found** by a model that tested the fixes of sites and velocities.

**How it showed.** With the earlier guess as uniform arrays, or with another guess, a misfit of 0.0093 became about 3, with no note.

**Cause.** A number and an array never counted as the same guess. And another guess was one case with the earlier result itself, which needs no note.

**Fix.** A uniform array is its number, so that job is refused like the other, and one without `scale` takes the fitted fields. Other numbers state another ratio, which `scale` is asked to keep. That result is right, and a note says whose ratio it has.

**Test.** `test_fields_that_are_not_fitted_again_are_taken`, `test_a_guess_is_known_by_its_values_in_any_form`, and the case `continued_scale_loses_the_ratio`.
