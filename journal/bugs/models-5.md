# models-5: a stencil plug-in with 63 or 64 states and parameters did not build

**Found** by a model, testing the models as a user would.

**How it showed.** The compiler complained of the engine's own headers, though the manual allowed 64.

**Cause.** The stencil and the source take two of the 64 bits that say what a number depends on.

**Fix.** The limit is 62 for stencil models. The manual and an assertion say so. This states the limit, and does not raise it.

**Test.** `test_a_stencil_model_with_too_many_parameters_is_told_the_limit`, and the case `stencil_of_64_does_not_build`.

**Cost.** None.
