# sieves-2: errors in the points' depth removed a map's allowance for layers

**Found** by a model working as a tester, in the fix of [truth-1](truth-1.md).

**How it showed.** 200 points on one side of a 6 mm wall were placed with an error of 0.5 mm. The 90% intervals held 48% of the times, and 9% in the far third.

**Cause.** The points that are nearest to the far layers are those that were placed deepest. Three things then went wrong. Such a point had no surface, and so counted as one of the far side. It gave the nodes under it no wall. And depths were measured from the points, not from the surface.

**Fix.** A point is of the far side if it faces the other way, or lies in the far half. One without a wall takes that of a neighbour in whose near half it lies. Depths are measured from the surface.

| the case's times held | all | far third |
|---|---|---|
| before | 0.48 | 0.09 |
| the first change, and an inner point takes the nearest surface's wall | 0.62 | 0.27 |
| the first two | 0.76 | 0.49 |
| all three (taken) | 0.95 | 0.88 |

The tester's other walls, of 3 and 6 mm, went from 0.67 and 0.58 to 0.98 and 0.99. Eight uniform walls with 30 or 200 points on both sides or within keep their mean widths to 0.01 ms.

**Test.** `test_errors_in_the_points_depth_leave_the_allowance_for_layers`, and the case `placing_errors_narrow_a_walls_intervals`.

**Cost.** A few points on the far side of an otherwise one-sided wall narrow the intervals a little less.

**Left.** A point that is stated deep in the wall is believed. With an error of 1 mm many are, and those two walls hold 0.72 and 0.80 of their times, where they held 0.48 and 0.32.
