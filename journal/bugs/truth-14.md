# truth-14: two open edges left a trusted slow rim

**Found** by a model working as a tester.

**How it showed.** A uniform sheet went on beyond two edges of a window with 40 points. 11% of the cells were too slow and trusted, and the verdict had no remark.

**Cause.** Between few points a fit spreads the false rim inwards, in patches round the points. The check of rims wants a thin rim along much of an edge, and the residuals of so few points show no lead at the walls.

**Fix.** `doubt_sparse_rims`, by the tester's rule. If no beat has 100 points, the trust stays under 0.5 in cells within 4 mm of an edge that have 0.5 to 0.87 of the tissue further in. The case went from 11% to none. Seven other windows had no false cell before, and lost under 1% of their cells. Two uniform sheets with 40 and 90 points lost none.

**Test.** `test_few_points_in_a_window_leave_no_slow_rim_trusted`, and the case `open_edges_leave_a_trusted_rim`.

**Cost.** Tissue that truly is that slow at the edge of such a map loses its trust too.
