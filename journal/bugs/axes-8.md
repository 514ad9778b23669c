# axes-8: `to-grid` still paced across an oblique gap

**Found** by a model that tested the fixes of pixels and readers.

**How it showed.** With a gap of 0.5 mm at 30 degrees, the other tip was activated at 5 ms for 112.

**Cause.** The fix of values-13 joined cells that touch by a corner.

**Fix.** It joins elements that share a corner, as a front does.

**Test.** The case `an_oblique_gap_is_still_paced_across`, and `test_a_beat_starts_only_on_its_own_side_of_a_gap`.
