# dials-5: the title `units: 1.0 mV` was doubted

**Found** by a model working as a tester.

**How it showed.** It raised `units`, while `1 mV` passed.

**Cause.** The fix of [manuals-3](manuals-3.md) compared the figure as text.

**Fix.** It compares its value.

**Test.** `test_a_multiple_of_a_unit_is_a_doubt`, and `files/title_of_one_millivolt_is_refused`.

**Cost.** None.
