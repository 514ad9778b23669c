# caveats-18: light weights failed a sound fit

**Found** by a model working as a tester.

**How it showed.** With half of a map at a weight of 0.01, a true fit was told that a few points held most of its residual.

**Cause.** Evenness took each weight for an inverse variance.

**Fix.** `unevenness` is the less of two: with the weights, and without.

**Test.** `test_light_weights_on_sound_points_leave_the_residual_even`, and `fits/light_weights_fail_a_sound_fit`.

**Cost.** Two more sums.
