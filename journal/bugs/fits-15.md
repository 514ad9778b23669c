# fits-15: a fast velocity was refused as mS/cm

**Found** by a model, in a review of the fits.

**How it showed.** `velocity_l = 1.2` raised `units`, for a conductivity that the job did not have.

**Cause.** The doubt judged the tuned conductivity. So did the hint on units, and the doubt of swapped conductivities, which refused equal velocities on unequal spacings.

**Fix.** The first two pass over a `sigma_l` that comes from a velocity, also in a continued fit and in a function. The third compares the velocities.

**Test.** `test_velocities_raise_no_doubt_on_the_units_of_conductivities`, and the case `fast_velocity_is_refused`.

**Cost.** None.
