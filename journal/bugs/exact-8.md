# A gradient that sleep made 0 had no estimate

**Found** by a model working as a tester, in release 0.6.0.

**How it showed.** `grad_sigma_l` was 0, and the dense run's was 2e-24. The only fibres that gave it a slope lay in tiles that never woke.

**Why.** The estimates skipped an array that is 0 throughout.

**Fix.** Such an array is computed again densely, unless it is 0 in sleeping tiles too. That is so without seeds or sleepers, in a cable with uniform fibres, in uniform tissue that is paced once, and for the fibres of isotropic tissue.
[The band measures what it loses](../measured-band.md) has the design and its cost.

**Test.** `test_a_gradient_that_only_the_fronts_tail_gives_is_computed_densely` in `tests/band/test_leaks.py`.
