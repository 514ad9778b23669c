# public-11: ordinary ECG tables were refused for a false cause

**Found** by a model, working as a tester.

**How it showed.** `TIME (MS)` had an unknown unit, a long header left "no row of numbers", and `I(110) II(111)` differed in their units.

**Cause.** An axis's unit was case-sensitive. The delimiter was chosen from at most 100 title lines. `111` was read as the unit 1 times 1 times 1.

**Fix.** A clock's unit may be in capitals. A title may have 2,000 lines, also above only two columns. A number is no unit. A column of times with a gap is named as the cause.

**Test.** `test_exports_of_recorders_are_read` and `test_a_refusal_names_its_true_cause` in `tests/signals/test_lead_statements.py`, and `signals/ecg_refusals_name_a_false_cause`.

**Cost.** The delimiter is chosen from up to 4,000 lines, for 200.
