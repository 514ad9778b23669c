# fronts-7: a site beside a slanting gap does not reach its place

**Found** by a model, as what is left of [fronts-1](fronts-1.md). It is open.

**How it shows.** A site that is given 3 mm along a diagonal gap from its place ends 1.9 mm off. The verdict says so, and the tissue round it has no trust.

**Cause.** The fence is a box, since the search knows only bounds. No box holds both places without reaching across the gap.

**Not tried.** A `fit::SiteRegion` keeps a site in any shape. It could hold the centres that are clear of the other wall, but would need its own sign of a stopped site, and a way for a front to enter from outside.

**Test.** The case `slanting_gap_stops_a_site`, which is expected to fail.
