# numerics-2: the step limit of nodal quadrature was too high

**Found** by a model, in a review of the numerics.

**How it showed.** With fibres near a diagonal and a ratio over 4, runs within the stated limit blew up. A fit of fibres ended at a residual of 1.2 ms for 0.007, with exit code 0.

**Cause.** The limit took the trace for an element's largest eigenvalue. Its three modes of two axes are coupled, and reach 4/3 of that.

**Fix.** The limit has their largest eigenvalue too. A fit of fibres must allow any direction, so it also bounds those modes by the sum of their eigenvalues for the tensor's isotropic part and for its dyad.

For the dyad, with x, y and z the diagonal of its scaled tensor, that eigenvalue is B = x + y + z + l, where l^2 B = 4xyz. At B = 1 these are the squared cosines of a triangle's angles, so Wolstenholme's inequality gives the worst fibre in closed form, for any spacings.

**Test.** `tests/models/test_step_limit.py` compares with an assembled element, and a fit's limit with the worst of 2,000 directions. Also `StableStep.IsBelowTheTracesWithNodalQuadratureAndFibresOnADiagonal`, and the cases `nodal_step_is_unstable` and `nodal_fit_is_held_back`.

**Cost.** Such jobs get a step that is up to a quarter shorter. A stored job keeps its step. A fit's verdict still does not say that trials blew up.
