# guesses-2: a noisy rim threw a true site out of the grid

**Found** by a model that tested the fixes of sites and velocities.

**How it showed.** With 2 to 4 times the noise in a map's outer pixels, a rightly given site ended 4 to 6 mm off, with "Converged".

**Cause.** The two starts were compared on their own points. An entering front leaves out the layer along the edges, and so gained whatever noise lay there. Each search also sets its own points aside.

**Fix.** Each search is measured against the best so far on the points that both fit, from the maps that they have left (`MeasureShared`). The regulariser is weighed for those points too.
A search under way can't be compared like that, so after the first one a preview has the best finished search.

On 45 other scarred sheets, with even or uneven noise, every choice was the same as before, and all sites that were truly inside stayed there.

**Test.** `test_a_start_gains_nothing_by_the_noisy_points_that_it_leaves_out`, `EachRivalIsJudgedOnThePointsThatItSharesWithTheBest`, and the case `noisy_rim_throws_the_site_out`.

**Cost.** No simulation. One more operation in the protocol. A later search that wins shows only when it has ended.
