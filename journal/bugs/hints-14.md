# hints-14: a fit wrote a velocity for a cell parameter

**Found** by a model that followed up other reviews' leads.

**How it showed.** A fit of a plug-in's `sigma_leak` wrote `velocity_leak`.

**Cause.** Every output whose name began with a conductivity's was taken for it.

**Fix.** Only that name, and its `_low` and `_high`, are converted.

**Test.** `test_a_parameter_that_is_named_like_a_conductivity_has_no_velocity`, and the case `velocity_of_a_cell_parameter`.

**Cost.** None.
