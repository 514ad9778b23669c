# columns-3: a slightly shorter step opened a fitted scar

**Found** by a model working as a tester.

**How it showed.** A prediction moved by 1.7 ms at a step 0.1% shorter. The first fix of [caveats-13](caveats-13.md) caused it.

**Cause.** It took the fitted velocities, which are 0 wherever a front stops, and so lost those cells' conductivities.

**Fix.** The fitted conductivities are kept, and multiplied by the ratio of the job's own conversions at the two steps.

**Test.** `test_another_step_keeps_the_fitted_velocities` for the factor, and `continued_jobs/other_step_opens_a_fitted_scar` for the scar.

**Cost.** The conversion runs twice.

**Left,** by reading: on another spacing the velocities are still taken, as in 0.4.0.
