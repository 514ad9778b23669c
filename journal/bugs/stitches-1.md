# stitches-1: a pacer's unit scaled the signals

**Found** by a model working as a tester.

**How it showed.** `pacing unit: V` made values in mV count as volts. The fix of [margins-2](margins-2.md) brought it back.

**Cause.** A title has lost its commas by then, so that reads like `RV pacing, units: V`.

**Fix.** Both are a doubt.

**Test.** `files/pacers_unit_scales_the_signals`, which is in the quick set, and failed before.

**Cost.** The second title is sound, and is refused.
