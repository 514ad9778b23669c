# merits-5: faster endocardium is a false wall

**Found** by a model working as a tester.

**How it showed.** What [merits-2](merits-2.md) describes happens to a ventricle with a faster endocardium.

**Cause.** The fit does not resolve the wall's layers, so their difference stays in the residuals, where it looks like part of a lead.

**Fix.** Tissue that is no sheet or slab fails only if the fit has slowed its rim at all.

**Test.** `fits/faster_endocardium_is_a_false_wall`, which is in the quick set.

**Cost.** Two blurs for each field, if the residuals show a lead or are too few to.
