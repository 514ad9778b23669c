# sieves-6: a sound fit that was paced in a corner lost its trust

**Found** by a model working as a tester, in the fix of [truth-15](truth-15.md). No release had it.

**How it showed.** A uniform sheet's site was rightly given in its corner, and ended 0.01 mm outside the grid. The trust was halved, so no cell was trusted.

**Cause.** The doubt of a site that leaves the grid had no slack, and noise carries a site that lies on an edge over it.

**Fix.** The site must also have moved by over 1 mm, and by over a cell. In 16 sound fits with sites on or near an edge, 40 to 200 points and up to 1 ms of noise, 7 had the doubt and none has; those 7 had moved by up to 0.7 mm. In 16 such fits of tissue with a ratio of 2, the same 7 have it as before, and the least of their moves is 1.5 mm. The limit was chosen on these.

**Test.** `test_noise_that_carries_a_site_over_the_edge_is_no_sign_of_fibres`, and the case `site_in_a_corner_loses_the_trust`.

**Cost.** None was seen.
