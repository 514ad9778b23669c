# fronts-6: one late point in another wall lifted the fence

**Found** by a model working as a tester, in the fix of [truth-4](truth-4.md).

**How it showed.** With one sound point in the far arm of a U, the site left the grid and fired two cells of that arm 74 ms early, with "Converged".

**Cause.** Any point made a piece of tissue count as watched. But the loss does not object to a few cells that start no front.

**Fix.** Only a point that a front could have reached straight from the site lifts the fence. The bar is twice the lower quartile of the points' slownesses from the site.

Fencing every other piece, whatever its points, would stop a front that truly enters two pieces along one edge, and a site that was given on the wrong side of a gap.

**Test.** `test_a_late_point_in_the_other_wall_does_not_let_a_site_pace_it`, and the case `one_far_point_lifts_the_fence`.
