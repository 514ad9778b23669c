# bridges-8: a model's parameter set the unit of a stimulus's key of that name

**Found** in 0.6.0 by a model that worked as a tester. A radius of `6 * mm` ran as 0.6 mm.

**Cause.** Units were looked up by a key's last word.

**Fix.** The model's units hold only under `model`, `tissue` and `fit.bounds`.

**Tests.** `tests/python/test_names_of_own_models.py`, and the case `models/models_parameter_sets_a_stimulus_unit`.
