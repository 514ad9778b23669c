# values-12: on a periodic grid, an acoustic gradient missed the reference

**Found** by a model that tested the clients' answers.

**How it showed.** On a ring, after 50,000 steps, the gradient of a trace's sum was 2.4e-11 from `--reference`, and two blocks as far from one.

**Cause.** With no wall the adjoint's mean grows as the square of the time. numerics-6 gave the adjoint two doubles, but its products went into a sum of one.

**Fix.** The accumulators have two doubles, and keep what a fold rounds away, so a save always holds them. Two blocks are then 1e-16 from one. The 6e-13 that was left was the reference's `long double`, so that now has 113 bits.

**Test.** `test_so_does_that_on_a_ring_whose_adjoint_grows_without_end`, and the case `periodic_wave_misses_the_reference`.

**Cost and what is left.** One more array for each differentiated parameter, two in each reverse save, and a slower `--reference`.
