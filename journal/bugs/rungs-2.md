# rungs-2: other multiples of a unit in a title were taken for millivolts

**Found** by a model working as a tester.

**How it showed.** `amplitude (10 uV)`, `units: .001 mV`, `0,001 mV`, `1/1000 mV` and `mV/100` passed with no doubt.

**Cause.** The fix of [dials-4](dials-4.md) read only the digits just before the unit, and nothing after it.

**Fix.** `states_a_multiple` doubts any figure that it has not read whole, and a factor after the unit.

**Test.** `test_a_multiple_of_a_unit_is_a_doubt`, and `files/multiples_in_titles_are_taken_for_millivolts`.

**Cost.** `units: 1e-3 V` is a doubt too.
