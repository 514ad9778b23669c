# wards-8: a lone ventricle with a wide apex stood on its head

**Found** by a model that tested the fix of [patient-1](patient-1.md).

**Cause.** With no right ventricle and no usual lie, the wider end was taken for the base if it was 1.3 times as wide. But a base can narrow in its last slice.

**Failed attempt.** Asking for twice the width cured the case, but refused the sound ventricle of `test_islands_change_nothing_and_a_missing_apex_little`.

**Fix.** An apex tapers over a third of the cavity. So the width counts only if the cavity is also 1.15 times as wide at three quarters of its length as at one quarter. Otherwise `--apex` is asked for. The limit was chosen on made-up ventricles, and no real stack was run.

**Tests.** `test_a_narrow_last_slice_is_not_taken_for_an_apex` in `tests/python/test_heart.py`, and the case `patients/lone_wide_apex_still_turns_the_heart`.

**Left.** A base that tapers as an apex does, over a wide open apex, is the image of a sound ventricle upside down. Radii of 23, 25, 25, 25, 24, 20 and 14 mm are taken so. No reader can tell, and the manual says it.
