# patient-4: the wall got holes between thick slices

**Found** in 0.6.0 by a model that worked as a tester. 27 of 97 real hearts had holes, and 8 of 10 bare masks.

**Cause.** Distances in three dimensions are capped by a slice's thickness, so the inner and the outer one met. A bare ring was interpolated as it was.

**Fix.** A stack has its distances within each slice, and a bare mask's hollows get their own. Where the labels close round the cavity, the wall is made thick enough to conduct, and the simulated cells are checked for leaks. See [the journal](../hearts.md#real-stacks).

**Tests.** `test_the_wall_stays_closed_between_shifted_slices` in `tests/python/test_heart.py`, and the case `patients/thick_slices_get_holes`.
