# truth-4: a fit moved a site out of the grid, from where it paced another wall too

**Found** by a model working as a tester.

**How it showed.** In a U whose arms end at the grid's edge, and of which only one has points, the site ended 0.9 mm outside. It entered the other arm too, 74 ms early, with "Converged".

**Cause.** A front that enters paces all tissue along its edge, and a sphere all tissue within its radius. The loss objects only where there are points.

**Fix.** `setup/sites/fence` cuts the tissue round the site's first place, and along each open edge, into connected pieces. A piece that the site does not pace as it is, and that has no [early](fronts-6.md) recorded point, is fenced off by the bounds of the site's centre and radius.

A mask of allowed cells for each source would let the site leave all the same. But a job that takes the result's `sources` as its stimuli would have no such mask, and would pace the other wall. With bounds the site never gets there.

**Test.** `test_a_site_is_not_moved_to_pace_a_wall_that_has_no_points`, and the case `site_leaves_the_grid_and_paces_another_wall`.

**Cost.** Where such a piece touches an edge, no front enters by that edge unless the job gives it a `speed`.

**Left.** A found site whose first sphere already crosses a gap keeps both sides. A gap that is over four of the site's radii away is not looked for.
