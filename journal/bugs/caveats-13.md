# caveats-13: a prediction at another step lost the fitted velocity

**Found** by a model working as a tester.

**How it showed.** With `dt` 0.01 for 0.1, a plane front ran 2% faster than the fit's `velocity_l`.

**Cause.** Only another spacing made a job take the fitted velocity in place of the conductivity.

**Fix.** Another `quadrature` does too, and so does another step. The step is compared once it is settled, and not as the job gives it, or a job and its own `job.json` would differ.

**Test.** `test_another_step_or_element_takes_the_fitted_velocities`.

**Cost.** Such predictions change by the step's error. They read one more array of the fit.
