# digits-2: faster tissue nearby made a true stimulus too weak

**Found** by a model working as a tester.

**How it showed.** A right fit lost all its trust. The first fix of [notebooks-2](notebooks-2.md) caused it.

**Cause.** In a mean of fourth powers, fast tissue on one side of the rim counts for all.

**Fix.** The level that two fifths of the rim exceed is taken, by bisection. The median was tried first, and missed one of notebooks-2's two fits; a third kept this false alarm. So the margin is thin on both sides.

**Test.** `test_a_stimulus_that_suffices_only_for_the_slow_half_that_it_paces_passes[8-0.6]`.

**Cost.** Eight short stages for each given site and fitted conductivity, at a fit's end.
