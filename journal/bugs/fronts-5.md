# fronts-5: the predicted map dropped two sound neighbours in an infarct

**Found** by a model that tested the fixes of 0.6.0. Its error doubled.

**Cause.** The fix of [truth-7](truth-7.md) asked for groups of three.

**Fix.** A pair is a group too, unless some point that was set aside is early. Pairs alone brought truth-7 back.

**Tests.** `test_a_late_pair_comes_back_if_no_point_is_early` in `tests/outputs/test_predicted_map.py`, and the case `fits/map_drops_two_true_points_in_a_scar`.
