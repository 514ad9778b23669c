# public-4: an ECG's stated microvolts were read as millivolts

**Found** by a model, working as a tester.

**How it showed.** Under a row `UnitName= µV ...` or the title `ECG (uV)`, the loss was 0.499 for 0.

**Cause.** A title's unit counted only right after `unit` or `... in`.

**Fix.** `inputs/recording_title` finds every unit of voltage above the values. Plain statements are converted, and must agree. Any other but mV raises `units`, as does a gain or a range above whole numbers, and a unit such as `10 uV` that can't be converted.

The test showed one more: under any title, the heading `V1` was read as volts to the first power, and a lone lead came out 1,000 times too large. `V` with a figure is no unit now.

**Test.** `test_a_stated_unit_is_converted`, `test_a_unit_that_is_not_understood_is_a_doubt` and `test_a_chest_lead_under_a_title_is_no_unit` in `tests/signals/test_lead_statements.py`, and `files/stated_microvolts_are_ignored_again`.

**Cost.** A remark such as `noise in uV is low` is a doubt until the unit is stated.
