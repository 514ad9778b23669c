# starts-5: a finer fit filled in the dense scar that an earlier one had found

**Found** by a model that tested plain use, as a lead from reading.

**How it showed.** Cells with an earlier `velocity_t` of 0 took that of the tissue round them, with only a note that they had no value.

**Cause.** A result has a velocity of 0 where its conductivity stops a front. Since the fix of guesses-8, a fit on another spacing takes that array as an image, in which 0 is no velocity.

**Fix.** A velocity that is taken over is at least 0.001 m/s.

**Test.** `test_a_velocity_stays_one_on_a_spacing_that_an_image_gives`, with a patch of zeros put into the result.
