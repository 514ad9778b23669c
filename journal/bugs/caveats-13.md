# caveats-13: a prediction at another step lost the fitted velocity

**Found** by a model working as a tester.

**How it showed.** With `dt` 0.01 for 0.1, a plane front ran 2% faster than the fit's `velocity_l`.

**Cause.** Only another spacing made a job take the fitted velocity in place of the conductivity.

**Fix.** With another step or `quadrature`, the fitted conductivities are scaled as the job's own conversion is. The step is compared once it is settled, or a job and its own `job.json` would differ. A first fix took the fitted velocities, and caused [columns-3](columns-3.md).

**Test.** `test_another_step_keeps_the_fitted_velocities`.

**Cost.** Such predictions change by the step's error. The conversion runs twice.
