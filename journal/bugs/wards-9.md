# wards-9: `--apex` turned over a heart whose apex is closed

**Found** by a model that tested the fixes of 0.6.0. The closed end became the base.

**Cause.** The new option was obeyed before the openings were counted.

**Fix.** It is refused if it lies towards the only opening.

**Tests.** `test_no_option_overrules_a_closed_apex` in `tests/python/test_heart.py`, and the case `patients/apex_option_overrules_a_closed_apex`.
