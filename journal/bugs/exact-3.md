# Uncoupled fibres lost a quarter of the gradient

**Found** by a model working as a tester, in release 0.6.0.

**How it showed.** Two fronts passed each other on the halves of a sheet that hardly conducted sideways. The gradient was up to 24% wrong, with an estimate of 0.03 of the bound.

**Why.** A resting tile stayed out of the reverse pass's core beside an excited one, so the elements between them were lost. The leak was weighed by the resting tile's voltage. We did not trace this further, since the case holds without the core.

**Fix.** The core is gone. The reverse pass takes every tile that the forward pass took.
[The band measures what it loses](../measured-band.md) has the design and its cost.

**Test.** `test_so_do_fronts_that_pass_each_other_along_uncoupled_fibres` in `tests/band/test_leaks.py`.
