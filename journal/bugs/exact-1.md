# A front that crosses the fibres lost its bits, and passed the check

**Found** by a model working as a tester, in release 0.6.0.

**How it showed.** In a uniform sheet with a step within 3% of its limit, the gradient was up to 780 times over its bound. With the automatic step only the times' last bits differed, so `verify` failed a sound job.

**Why.** The front's tail was the only yardstick for how well a frozen tile is screened. It is smooth. A tile's corners also leave waves that change sign along the fibres. Elements carry those across the fibres by `sigma_l`, and near the step's limit they are hardly damped.

**Fix.** Each tile has the least fall of such waves across it, from its own cells and the step. A tile freezes only once enough of that lies between it and every uncrossed cell. The reverse pass also measures the adjoint of each tile as it freezes.
[The band measures what it loses](../measured-band.md) has the design and its cost.

**Test.** `test_it_keeps_the_dense_bits_with_any_step` in `tests/band/test_short_waves.py`.
