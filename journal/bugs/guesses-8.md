# guesses-8: a velocity that a finer grid took over was another velocity there

**Found** by a model that tested the fixes of sites and velocities.

**How it showed.** A fit of `velocity_l` at 0.2 mm took `velocity_t` from one at 0.4 mm, and ended at 0.539 m/s for 0.6.

**Cause.** It took the conductivity, which holds the coarse grid's error.

**Fix.** If the job gives a velocity and another spacing, it takes the earlier velocity and tunes it.

**Test.** The case `taken_velocity_changes_on_a_finer_grid`.

**Cost and what is left.** Another step alone still takes the conductivity.
