# usage-4: a unit beside a remark was dropped

**Found** by a model that tested plain use. The fix of axes-10 caused it.

**How it showed.** The axes `x (cm, L-R)`, `x (in cm)` and `x (CM)` made cells of 0.25 mm for 2.5.

**Cause.** Brackets that were no unit as a whole were a remark.

**Fix.** A part between commas that is a unit is used. Brackets with any other word that may be a length or a time, in any case of letters, are refused.

**Test.** The quick case `unit_beside_a_remark_is_dropped`.
