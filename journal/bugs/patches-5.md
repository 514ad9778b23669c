# patches-5: another quadrature lost the fitted velocities

**Found** by a model working as a tester.

**How it showed.** A fit found 0.22 m/s from a guess of 0.45. Continued with another `quadrature`, its fronts were 5% off.

**Cause.** One factor converted the whole field, and it was that of the first guess.

**Fix.** Each cell's velocity is read from the fit's tables and converted by the job's.

**Failed attempts.** With no floor, cells that stop a front took their factor from the end of the curve that is only drawn on, and [columns-3](columns-3.md) came back. A floor at the slowest speed of all ratios' curves was too high, since each is timed only where it is needed. It is now that of the cell's own ratio.

**Test.** `test_another_quadrature_keeps_velocities_that_are_far_from_the_guess`, and `continued_jobs/other_quadrature_loses_fitted_velocities`.

**Cost.** Such a job converts each cell twice while it is cut.
