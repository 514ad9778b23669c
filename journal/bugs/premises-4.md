# premises-4: rewinding was tried only at a plug-in's defaults

**Found** by a model that tested the fixes of fits and models.

**How it showed.** A gate that enters as `pow(w + basal, 1.5)` gave "the computation overflowed" in a job with `basal = 0`.

**Cause.** The trial of models-4 ran when the plug-in was loaded.

**Fix.** It runs when a job is prepared, at the job's values, and the job records that its gates are taped. So its planned memory knows it too.

**Test.** `test_gates_are_taped_if_rounding_would_take_them_out_of_range`, and the case `rewinding_is_tried_only_at_the_defaults`.

**Cost.** None.
