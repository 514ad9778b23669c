# desks-2: a patch that is smoothed away is trusted (open)

**Found** by a tester (a model). With a map of durations, a disc of 4 mm with a `tau_close` of 75 ms is fitted as 128, with a trust of 0.94 and "Converged". The case is `desks/smoothed_away_patch_is_trusted`.

**Cause.** Neighbours repolarise together, so a wide, shallow change does nearly what the patch does, and the regulariser prefers it. Trust asks only whether the difference would show above the noise.

## What was tried
**A lower weight.** At 0.3, 0.1 and 0.03 of the default, the disc has 121, 115 and 107 ms, still at a trust of 0.95. The case then holds only because the fits no longer converge.

**Rating the patch against the regulariser too.** A patch of curvature C, whose total variation costs 2F, keeps 1 - F/C of its contrast. So the sharp curvature in `Trust::add_curvatures` was divided by 1 + F, with F from the default weight.
The case's trust fell to 0.50. But so did that of a sound fit: `bench/fit_durations.py disc --seeds 10 10` went from 0.99 to 0.59, and kept 15 of its 6,561 rightly trusted cells. It was undone.

By estimate, a twenty-fifth of F would part those two fits, but would still take the trust of sound maps with 5 ms of noise. It was not built.

## What to try
A flattened patch still leaves a shallow bump in the fitted field. Charge F only near such bumps, so that flat and gently sloping tissue keeps its trust.
