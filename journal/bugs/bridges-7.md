# bridges-7: `celsius` was passed on as `kelvin`

**Found** in 0.6.0 by a model that worked as a tester. 37 degrees counted as 37 K.

**Cause.** Myokit warns and takes a factor of 1.

**Fix.** That warning refuses the file.

**Tests.** `test_a_connection_whose_units_do_not_convert_is_refused` in `tests/models/test_cellml_traps.py`, and the case `models/celsius_is_read_as_kelvin`.
