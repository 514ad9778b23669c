# patient-5: the errors of hand-drawn contours were taken for trabeculae

**Found** in 0.6.0 by a model that worked as a tester. All of 97 real hearts got some, 8.4% of the cells in the median, though their labels have none.

**Cause.** Any thickening of 1.2 cells was a bump, which is less than a pixel.

**Fix.** A bump must also be 1.2 of the voxels' longest side high. See [the journal](../hearts.md#real-stacks).

**Tests.** `test_the_errors_of_contours_are_no_trabeculae` in `tests/python/test_heart.py`, and the case `patients/drawn_contours_become_trabeculae`.
