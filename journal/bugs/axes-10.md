# axes-10: a remark in an axis's brackets was refused as a unit

**Found** by a model that tested the fixes of pixels and readers.

**How it showed.** `x (L-R)` was refused. The fixes of values-5 and -8 caused it.

**Cause.** Any bracket counted as a unit.

**Fix.** Only a metric unit does, or one of a few others, which are refused.

**Test.** The quick case `remarks_on_axes_are_taken_for_units`.
