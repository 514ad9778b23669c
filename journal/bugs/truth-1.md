# truth-1: a wall that was mapped on one surface was trusted, though its layers were false

**Found** by a model working as a tester.

**How it showed.** A slab's far half conducted 0.4 times as well as its mapped half. 42% of the cells were trusted, and 40% were false and trusted, with "Converged".

**Cause.** The fit finds the mean through the wall, which explains the map. A probe holds the other layers fixed, and a point counted as near in all directions. So nothing asked whether a deeper layer could undo a change.

**Fix.** A check, `driver/phases/one_sided_walls`. Each point within 1 mm of a surface has that surface's outward normal. Round a cell these cancel if the points lie on both sides or within the wall. Where their mean is longer than 0.45, the trust stays under 0.5, and the verdict says that the fit shows the mean through the wall. This needs no axis of the wall, so it holds for chambers too.

The mean is a blur by 0.7 of the wall's thickness, or by the distance between points. A narrower one does not mix the two surfaces, and a wider one cancels the normals round a small chamber. The first version judged each cell by that blur alone. Each surface then still leaned its own way, so a second blur now takes in the wall's middle.

| trusted share of a uniform wall | before | one blur | two blurs (taken) |
|---|---|---|---|
| slabs of 3 and 7 mm, one side, 60 or 400 points | 0.04 to 0.30 | 0 | 0 |
| cup, 250 inner points | 0.35 | 0.03 | 0 |
| cup, 40 inner points | 0.10 | 0.05 | 0.03 |
| slab of 7 mm, both sides, 400 points | 0.36 | 0.18 | 0.36 |
| cup, both sides, 40 points | 0.22 | 0.11 | 0.12 |
| points through the wall, 6 fits | 0.10 to 0.79 | up to 0.01 less | unchanged |

It is a check and no part of the nearness, since the check of rims reads the trust to learn where points lie.

**The intervals** missed for the same reason: the members plant detail in proportion to the fitted field's, which is flat, and the map learns its covariance from residuals on the surface. Both now have a term for layers, which is a prior, since nothing recorded shows them.

- In the cells of that check, the error bars' levels get a further deviation of 0.4. The case's bars held 0% of the cells, and hold 93%, with ends 3.9 times apart in place of 1.1.
- Under points on a surface whose opposite has none, the map gets a further deviation of 0.35 times the front's time for the node's depth (`kriging/layers`). That figure is from the lag behind a faster layer, and was not tuned.

| wall, points, far half's conductivity | the map held | its width, ms |
|---|---|---|
| slab of 3 mm, one side's map, 0.4 | 0.59, now 0.97 | 1.4, now 3.4 |
| the same, 1 and 2 | 0.97 and 0.91, now 0.98 | 1.4, now 3.1 and 2.6 |
| slab of 6 mm, 200 points, 0.4 | 0.49, now 0.94 | 1.7, now 5.9 |
| cup, 300 inner points, 0.4; 300 outer ones, 2 | 0.46 and 0.87, now 0.97 and 0.95 | 1.1, now 3.2 and 2.0 |
| five uniform walls with points on both sides or within | unchanged | unchanged |

**Not cured.** Electrograms are not judged by this rule, and nor are points that all lie in one plane inside the wall.

**Test.** `test_a_wall_needs_points_on_both_sides`, `test_intervals_allow_for_layers_only_in_a_wall_that_is_mapped_on_one_side`, and the cases `wall_mapped_on_one_side` and `intervals_miss_in_a_wall_mapped_on_one_side`. The last judged only the bars of trusted cells, of which there are none now, so it judges all.

**Cost.** A uniform wall that is mapped on one side loses its trust too, since its map can't be told from a layered one's. The check takes five blurs, and none if the points are spread through a thick wall. A uniform wall's intervals are as wide as a layered one's. They take no further cell-steps.
