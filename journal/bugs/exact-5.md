# The core's leak was underrated for the smaller gradient

**Found** by a model working as a tester, in release 0.6.0.

**How it showed.** With fibres that turn and residuals that change sign, `grad_sigma_t` was up to 18 times over its bound.

**Why.** The leak was divided by the size of both conductivities' gradients, and a fainter array got only the fourth root of its faintness.

**Fix.** The core is gone. The band's own leak is far smaller, so it can be compared with each array's own size.
[The band measures what it loses](../measured-band.md) has the design and its cost.

**Test.** `test_so_does_the_smaller_of_two_gradients` in `tests/band/test_leaks.py`.
