# bridges-6: a component's own unit of time was ignored

**Found** in 0.6.0 by a model that worked as a tester. Its rates ran 1,000 times too fast.

**Cause.** Myokit converts connected variables, but no derivative by a local time.

**Fix.** Each state's rate is converted from its own component's unit.

**Tests.** `test_a_components_rates_are_per_its_own_unit_of_time` in `tests/models/test_cellml_traps.py`, and the case `models/components_time_unit_is_ignored`.
