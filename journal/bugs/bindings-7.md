# bindings-7: an initial voltage in mV was refused

**Found** by a model working as a tester.

**How it showed.** A `ten-tusscher` function refused an `initial_v` that stated its unit, and a job refused a single such number.

**Cause.** Python's table of units lacked the states.

**Fix.** Python asks the engine for a state's unit.

**Test.** `test_an_initial_voltage_may_state_its_unit`.

**Cost.** None.

**Left.** The units of keys such as `dt` are still a table in Python.
