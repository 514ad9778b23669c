# fits-1: a fit's velocities depended on its first guess

**Found** by a model, in a review of the fits.

**How it showed.** With fibres at 45 degrees, two guesses reached one `sigma_t`, and wrote `velocity_t` = 0.200 and 0.166 m/s.

**Cause.** An oblique front feels both conductivities, and each curve was drawn once, at the guess's ratio. Fields of velocities were tuned at the typical cell's ratio in the same way.

**Fix.** A table has a curve for each rung of a fixed ladder of ratios. Results, error bars and fields are converted cell by cell, as pairs. A velocity that is given and not fitted is written as the fit ends with it. A pair that no conductivities give raises `coarse-grid`. A stored fit keeps its curves, and default cells with fibres along an axis keep their bits.

A fit's bounds are a box of conductivities, and no box is a box of velocities. One inside them would shut out true tissue, so it lies around them. Its lowest conductivity is taken at a ratio of 25 at most, since beside a large `sigma_l` a slow front needs no `sigma_t` at all.

**On the way.** Whole curves for all rungs took 52 s for a ten Tusscher fit that had taken 9. Each curve is now timed only where the job can use it: 9 s again.

**Test.** `test_velocities.py`, `SpeedTable.*`, and the case `fitted_velocity_follows_the_guess`.

**Cost.** A fit's record has a few kB more. With oblique fibres, a `velocity_t` that is a number becomes a field beside a field of the other. The leader knows an earlier release's key without the inputs that come from velocities, and with that job's step; for retuned velocities in memory it does not, and refuses the key.
