# wards-8: a lone ventricle with a wide apex stands on its head

**Open.** **Found** by a model that tested the fix of [patient-1](patient-1.md).

**Cause.** With no right ventricle and no usual lie, the wider end is taken for the base if it is 1.3 times as wide.

**Failed attempt.** Asking for twice the width cured the case, but refused the sound ventricle of `test_islands_change_nothing_and_a_missing_apex_little`. The two have nearly the same shape, one of them upside down.

**Test.** The case `patients/lone_wide_apex_still_turns_the_heart`, which is expected to fail.
