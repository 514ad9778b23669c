# guesses-4: `velocity_t` was 3 to 6% off between lattice directions

**Found** by a model that tested the fixes of sites and velocities.

**Cause.** The tuning turned front and fibre onto the nearest lattice direction with indices up to 3, which can be 10 degrees away, or more on unequal spacings.

**Fix.** For uniform fibres the indices grow, up to 32, until the front is within 0.4 degrees of lying across the fibre. Along it, 1.4 degrees do, or 4.6 with equal spacings.

**Wrong on the way.** That alone made `ten-tusscher`'s `velocity_l` 8% too fast at 4 degrees. Such a cable interleaves many of the grid's rows, whose lags even out slowly, and two single cells were timed. Timing one row still left 2.6%.
Now the cable is 16 cells of the grid long, and all rows are timed.

**Test.** `test_so_has_one_between_the_lattices_directions`, `test_sharp_fronts_near_an_axis_are_tuned_as_along_it`, and the case `velocity_between_lattice_directions`.

**Cost.** With uniform oblique fibres, the tuning takes several times as long, and gives other conductivities.
