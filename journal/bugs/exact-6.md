# No estimate guarded a small gradient of signals

**Found** by a model working as a tester, in release 0.6.0.

**How it showed.** A loss read only the decay of a pulse that did not capture, or only a front's tail told of `sigma_l`. Those gradients were 1e-11 to 1e-5 from the dense run's, with an estimate of 0.

**Why.** Signals seed the adjoint in resting tissue. A sleeping tile drops that, times a slope of the voltage of about its cut. That error is absolute, and nothing compared it with the array.

**Fix.** With signals, the reverse pass sums the adjoint of the tiles that are awake and still rest. That sum times a last bit of the voltage is the beat's leak.
[The band measures what it loses](../measured-band.md) has the design and its cost.

**Test.** `test_so_is_that_of_a_signal_that_has_decayed` and the test before it, in `tests/band/test_leaks.py`.
