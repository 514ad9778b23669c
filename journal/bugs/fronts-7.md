# fronts-7: a site beside a slanting gap did not reach its place

**Found** by a model, as what was left of [fronts-1](fronts-1.md).

**How it showed.** A site that was given 3 mm along a diagonal gap from its place ended 1.9 mm off. The verdict said so, and the tissue round it had no trust.

**Cause.** The fence was a box, since a descent knows only bounds. No box holds both places without reaching across the gap.

**Fix.** `setup/sites/slanting_fence` takes the plane that best parts the site from the other wall. The descent then moves and bounds a sum of the coordinates in place of one of them (`fit/site_slant`), so the gradient stays exact. Cells that the plane does not keep off bound the other two axes. If neither does, or the wall follows an axis, the fence is the old box.

In 32 random sheets and slabs, with a gap of any direction that was curved in a third, the site was given 3 mm along the gap from its place. It ended over 0.5 mm off in 20 before, and in none now. In 8 more its true place lay beyond the fence, and each verdict says that it was stopped. No site came nearer to the other wall than allowed.

**Not taken.** A `fit::SiteRegion`, or a projection on the plane, leaves the optimiser's point with no slope once it is outside, and gives no sign of a stopped site. Neither was built.

**Tests.** `test_a_site_that_is_given_beside_a_slanting_gap_moves_along_it`, and the case `slanting_gap_stops_a_site`. The test of a stopped site used this very bug as its trigger, so its true site now lies beyond the fence.

**Cost.** Such a job's record has one more field. Other jobs keep their bytes.

**Left.** Where no plane fits, as between two walls that are not parallel, the box may still stop a site. The verdict says so, and takes the trust round it.
