# usage-5: junk with next to no weight made pacing sites again

**Found** by a model that tested plain use.

**How it showed.** With 92% of a map at a weight of 1e-9, the fit found four sites for one. The fix of guesses-6 caused it.

**Cause.** Weights were measured against their deciles, which the junk then held.

**Fix.** The lightest points are also dropped while together they have under 2e-4 of the weight, with the ten heaviest capped.

**Test.** `test_junk_that_is_weighted_out_makes_no_site`, and the cases `weightless_majority_makes_sites` and `heavy_weights_hide_the_site`.
