# A stall where the fibres turn passed the far edges

**Found** by a model working as a tester, in release 0.6.0.

**How it showed.** A front waited for 7 ms where a strip's fibres turn. Far from a fit, its gradient was 22 times over the bound.

**Why.** Tissue whose conductivities are within 16 times of each other counted as unable to stall a front. So its tiles froze after a fixed wait, without deadlines.

**Fix.** No tissue counts as even any more, and the far edges are gone. A fixed wait counts only beside tiles that are on time.
[The band measures what it loses](../measured-band.md) has the design and its cost.

**Test.** `test_so_does_one_that_stalls_where_the_fibres_turn` in `tests/band/test_steady.py`.
