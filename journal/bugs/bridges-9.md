# bridges-9: blending a current's threshold changed the speed of fronts

**Found** in 0.6.0 by a model that worked as a tester. They arrived 6% early.

**Cause.** As for [bridges-1](bridges-1.md).

**Fix.** The same.

**Tests.** `test_a_blend_keeps_the_speed_of_fronts_in_rested_tissue` in `tests/models/test_cellml_traps.py`, and the case `models/blended_threshold_speeds_the_front`.
