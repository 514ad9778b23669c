# bridges-3: a CellML variable with no value became 0

**Found** in 0.6.0 by a model that worked as a tester. A conductance with no `initial_value` was left out, with no note.

**Cause.** Myokit warns and takes 0, and its warnings were ignored.

**Fix.** The file's own variables are read, and one with no value is refused if a rate uses it. None of 79 published files is newly refused.

**Tests.** `test_a_value_that_the_file_lacks_is_refused_if_it_is_used` in `tests/models/test_cellml_traps.py`, and the case `models/missing_cellml_value_becomes_zero`.
