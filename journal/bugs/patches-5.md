# patches-5: other quadrature loses fitted velocities

**Found** by a model working as a tester. It is open.

**How it showed.** Continuing a fit in m/s with another `quadrature` can leave fronts 5% off, if the first guess was far from the fit.

**Test.** `patches/other_quadrature_loses_fitted_velocities`, which is expected to fail.
