# fits-12: held-out points had a say

**Found** by a model, in a review of the fits.

**How it showed.** The check on annotations failed at 7.6% or 3%, and wrong held-out times moved the field by 1e-5.

**Cause.** Held-out suspects shared the fitted ones' list, and all suspects were divided by the fitted points' effective number.

**Fix.** Held-out points are not screened ([hints-1](hints-1.md)), and the check counts points.

**Test.** That bug's test, `Verdict.SuspectsAreAShareOfThePointsWhateverTheirWeights`, and the case `held_out_points_have_a_say`.

**Cost.** None.
