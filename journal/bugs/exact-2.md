# Far from a fit, the narrower band missed the bound

**Found** by a model working as a tester, in release 0.6.0.

**How it showed.** A uniform sheet's gradient was 30 times over its bound with the automatic step, and 2,000 times with a long one. With a `time.tolerance` it was 4 times over that.

**Why.** The waves of [exact-1](exact-1.md), behind the far edges' shorter wait. That wait came from a formula for a plane front, as did the wait of a looser tolerance. Nothing in the run measured what it lost.

**Fix.** The far edges and that formula are gone. A looser tolerance takes the cell model's declared band, narrowed by its slack. It is screened from the short waves too, and its leak is measured.
[The band measures what it loses](../measured-band.md) has the design and its cost.

**Test.** `test_far_from_a_fit_it_keeps_its_tolerance` in `tests/band/test_short_waves.py`.
