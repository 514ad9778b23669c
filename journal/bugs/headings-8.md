# headings-8: an axis's unit before a remark was dropped (also a part of headings-10)

**Found** by a model that tested the readers' fixes.

**How it showed.** `x [cm] (L-R)` and `x_cm_lab` were read as mm. `x (mm from apex)` and `x (s-i)` were refused.

**Cause.** Only the last brackets or the last word were searched, and the letters of a direction were taken for units.

**Fix.** If those have none, every later word of the name is searched, and anything doubtful is refused. A direction of two letters is no unit, and a unit may be followed by `from`.

**Test.** The case `unit_before_a_remark_is_dropped`, which always runs, and the first four checks of `remarks_refuse_sound_arrays`.

**Cost and what is left.** headings-10's refusal of a label has [its own file](headings-10.md).
