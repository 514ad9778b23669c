# desks-2: a patch that is smoothed away was trusted

**Found** by a tester (a model). With a map of durations, a disc of 4 mm with a `tau_close` of 75 ms is fitted as 128, with a trust of 0.94 and "Converged". The case is `fits/smoothed_away_patch_is_trusted`.

**Cause.** Neighbours repolarise together, so a wide, shallow change does nearly what the patch does, and the regulariser prefers it. Trust asks only whether the difference would show above the noise.

## What was tried
**A lower weight.** At 0.3, 0.1 and 0.03 of the default, the disc has 121, 115 and 107 ms, still at a trust of 0.95. The case then holds only because the fits no longer converge.

**Rating the patch against the regulariser too.** A patch of curvature C, whose total variation costs 2F, keeps 1 - F/C of its contrast. So the sharp curvature in `Trust::add_curvatures` was divided by 1 + F, with F from the default weight.
The case's trust fell to 0.50. But so did that of a sound fit: `bench/fit_durations.py disc --seeds 10 10` went from 0.99 to 0.59, and kept 15 of its 6,561 rightly trusted cells. It was undone.

By estimate, a twenty-fifth of F would part those two fits, but would still take the trust of sound maps with 5 ms of noise. It was not built.

## The fix
A flattened patch leaves its sign in the residuals: 2 ms over a few square millimetres in the case. That is too little of the whole for the verdict's checks, but 11 times what chance gives there.

`Program::doubt_flattened_patches` blurs the residuals of repolarisation over 1 mm, and halves all trust within about 3 mm of where they are beyond chance. The verdict notes it, but stays "Converged", since the rest of the field is sound.

| choice | why |
|---|---|
| 1 mm | In NumPy, patches that were over 30% off had 6.7 to 13 deviations, and smooth fields and discs of 14 mm at most 4.6. At 2 mm the two overlap |
| 5.5 deviations, from 32 sums with random signs | Walls and masks double the variance or more, so no formula would do |
| each residual counts up to 2.5 of the noise | One wrong annotation makes no patch |
| 0.15% of the duration | Nearly exact maps reach 6 to 11 deviations with 0.06 to 0.3 ms |

| fit | trusted cells that are over 35% off | trusted cells within 18% |
|---|---|---|
| the case with 0.3 ms, with 5 ms, with 400 electrodes | 141, 132, 78; now none | 98%, 78%, 80% kept |
| a disc of 6 mm in a sheet of 30 mm | 109; now none | 97% kept |
| one of 8 mm, with 400 electrodes | 42; now 22 | all kept |
| discs of 8 and 10 mm, whose middles are 13% and 6% off | no change | 95% kept |
| 12 fits of flat fields, ramps, hills, long discs and discs of 14 mm | no change | all kept |

None of 72 fits to pure noise was doubted: sheets, a lattice, a slab and a tube, with maps, weights, uneven noise, heavy tails, electrodes and a late clock.

**Test.** `test_a_flattened_patch_has_half_the_trust`, and `fits/smoothed_away_patch_is_trusted`.

**Cost.** A short patch of up to about 10 mm has half the trust even if it was found well, since the residuals show that the regulariser pulls, and not how far. Such fits end with 36 more blurs.

**Left.** The patch is still flattened. Sparse or noisy points may not show that.
