# models-1, models-2, models-9: a velocity was timed under one condition only

**Found** by a model, in a review of the models.

**How it showed.** A ten Tusscher front at `k_o = 8` became 20% slow. Beside a field of `tau_close`, or of a parameter whose median is 0, it was up to 39% slow. On unequal spacings `velocity_t` was 7% to 18% off in one direction.

**Cause.** One cable was timed: from the initial state, which need not be a rest, in the median cell and with a quarter more of each field, and in one direction across the fibres.

**Fix.** The cable also starts from a lone cell's later states, at each field's extremes over all simulated cells and at each fitted parameter's bounds, singly and all together, and runs in both directions. The tuning is to the middle. Speeds that lie too far apart refuse the velocities, or for the directions raise `coarse-grid`, and a fit in S/m writes none.

**On the way.** A limit of 2% up to the run's end refused sound jobs. Default ten Tusscher cells span 2.1% on fine grids, and 2.7% in a run of 20 s; with half their `g_na` they span 2.5% in 400 ms. So the limit is 2.2%, and 3% with a field of fibres, where 1% is not promised. The states are those until a front has had time for 1.5 diagonals of the grid at its lowest speed, or for 8 with a mask.

**Test.** `test_velocities.py`, and the cases `velocity_drifts_with_potassium`, `velocity_beside_a_rival_field` and `velocity_across_unequal_spacings`.

**Cost.** A job with velocities, or a fit of a conductivity, reads its fields once more for each step that it tries. Ten Tusscher conductivities are up to 2% lower. Slabs with oblique fibres may need a finer grid, or `accept`.
