# lab-8: a fit with bounds in m/s could not go on on a finer grid

**Found** by a model that did a researcher's work on real hearts.

**How it showed.** The continued job was refused as outside its bounds, with figures in S/m that were not the user's.

**Cause.** The bounds were tuned for the new grid, and the earlier conductivities were not.

**Fix.** A continued field is clamped to bounds that came from m/s, with a note. A refusal gives such bounds as the user wrote them, and in S/m.

**Test.** `test_a_fit_goes_on_within_its_bounds_on_a_finer_grid`, and the case `finer_grid_refuses_its_own_fit`.

**Cost.** Bounds in m/s that the user has narrowed clamp a continued field too.
