# caveats-19: one beat made wrong fibres in a wall trusted

**Found** by a model working as a tester.

**How it showed.** 22% of a ventricle was over 30 degrees off, with a trust above 0.9.

**Cause.** A fibre in a wall has two angles and a front shows one, but their curvatures were added up.

**Fix.** On a grid with three axes, a fibre is near to points only so far as the recorded fronts cross there; 30 degrees are enough. One beat now gives a median of 0.49, and four keep 0.98. The lesser eigenvalue of the curvature was not tried: in a thin wall a tilt shows only in second order, so no number of beats would earn any trust.

**Test.** `test_fibres_in_a_wall_need_fronts_that_cross`, and `fits/one_beat_trusts_wrong_fibres`.

**Cost.** One blur for each beat, and six registers.
