# fits-2: a function's gradient was wrong beside a velocity

**Found** by a model, in a review of the fits.

**How it showed.** The gradient by `tau_out` was 6.9 times the central difference, and that by `sigma_l` 1.10 times.

**Cause.** Every evaluation tuned the conductivities anew, and the gradient held them fixed.

**Fix.** A function takes the tuned conductivities when it is made, and its evaluations have no velocities. A gradient job with velocities is refused if a hundredth more of a differentiated parameter changes the speed at all; the message gives the conductivities.

**Test.** `test_velocities_are_tuned_once`, `test_no_gradient_is_taken_by_what_the_tuning_would_undo`, and the case `gradient_beside_a_velocity`.

**Cost.** Such a function prepares its job twice when it is made, and holds a field of velocities in memory.
