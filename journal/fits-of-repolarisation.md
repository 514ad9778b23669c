# Fits of repolarisation: a recording moves only what it can show

## The problem
Models working as testers found three wrong answers in 0.5.0, all trusted and "Converged".

| fault | cause |
|---|---|
| A patch of short durations dug a false scar, with a stated weight ([rungs-4](bugs/rungs-4.md)) or beside signals | Slow tissue uncouples neighbours, so it sharpens durations more cheaply than `tau_close` does. Earlier fixes only tuned a weight, which also caused [rungs-3](bugs/rungs-3.md) |
| 400 electrodes left 128 cells of a short patch over 35% off and trusted | The regulariser shrinks contrast, and sparse residuals hardly show that |
| A guess of 150 ms came back for 220 ([rungs-1](bugs/rungs-1.md)) | A window was searched for a T wave, and any spike in it passed. No slope leads from a false T wave to the true one |

## The design
`fit/recovery_searches` is one optimiser that makes several descents, as `two_grids` is. The driver only learns how each evaluation takes the recorded repolarisation.
So other starts, trials of sites and the members of an ensemble all use the same estimator, and its state is saved as any optimiser's is. Stages in the driver were not built: each of those three would have had to repeat them.

A fit that 0.5.0 stored has no `RecoveryPlan`, and goes on with its one descent and its weight. It makes no scan, so if it has a loose clock and signals, it ends without trust.

## Figures
Errors are RMS errors of logarithms. The sheet is 14 x 11 mm and discs are 6 mm wide, unless stated. Each row is one seed, and reads "0.5.0, now".

| truth and recording | `tau_close` | `scale` | gradients |
|---|---|---|---|
| 120 ms, times, weight 4 | 0.044, 0.032 | 0.172, 0.043 | 47, 90 |
| 120 ms, signals | 0.053, 0.032 | 0.301, 0.018 | 62, 162 |
| 120 ms, a scar elsewhere, signals | 0.051, 0.028 | 0.325, 0.070 | 65, 138 |
| 75 ms, times | 0.142, 0.121 | 0.044, 0.030 | 40, 118 |
| 230 ms, times | 0.040, 0.031 | 0.051, 0.026 | 45, 124 |
| a scar alone, times | 0.000, 0.001 | 0.105, 0.099 | 39, 54 |
| a scar with 110 ms, both times | 0.031, 0.025 | 0.075, 0.099 | 45, 125 |
| the same, with durations exact to 0.3 ms and times to 2 | 0.032, 0.035 | 0.106, 0.126 | 37, 127 |
| flat, 5 ms of noise | 0.001, 0.002 | | 12, 21 |
| hills on 30 mm, 200 electrodes | 0.042, 0.041 | | 38, 68 |
| 75 ms in 8 mm, 400 electrodes | 0.092, 0.070 | | 63, 116 |

Rows 1, 3, 6 and 8 were measured with a sketch of 4 iterations. The column `scale` is the gain of fitting conduction apart, and the last three rows are that of the Bregman step alone.

**The cost** is 1.4 to 3.4 times the gradients. Durations no longer sharpen a true scar.

**The search of recovery that failed its verdict.** With conduction held, a descent ends at gains of 1e-4, not 1e-3, and three of ten reached their 50 iterations first. The Bregman step goes on with the same fields, so its convergence now counts for both.
Durations that are far more exact than the times still fail the check of pattern (row 8), as they did in 0.5.0: they show an edge of the scar that the times can't place.

**The sketch** first had 4 iterations, to set only the level. With action potentials of 40 ms, a short patch then came out 20% slow, since `tau_close` changes the speed there. So it has 15.

## A wrong guess: the Bregman step does not cure narrow patches
It was meant to replace the halved trust of [desks-2](bugs/desks-2.md). It does cure the disc of 8 mm: 193 cells over 35% off became 16. But it also removes the residuals by which narrower ones were doubted.

| short patch | cells over 35% off | trusted in 0.5.0 | with the step alone | now |
|---|---|---|---|---|
| 3 mm, a map | 76 | 0 | 76 | 0 |
| 6 mm, a map | 27 (70 before) | 0 | 25 | 0 |
| 6 mm, 300 electrodes | 109 | 109 | 109 | 0 |

A disc of 4 mm with 75 ms and one of 6 mm with 120 ms were fitted as almost the same field: 122 and 124 ms, over 7 mm. Both left only noise. No search can tell them apart, so the trust must say so, and from the field alone.

- **A field's distance from its blur** does not part them from sound fits. At the 0.05 that the patches need, it took 28 to 36% of the cells of hills and of a wide disc.
- **That distance over the local deviation** does. If a share p of the surroundings is like the cell, its square is (1 - p) / p, whatever the contrast. That is at most 1 beside a straight edge. The limit of 1.75, with a blur of 5 mm, takes discs up to 9.5 mm wide. Hills and a disc of 16 mm lost no cell.
- **Long patches** were first doubted too, which cost a sound disc of 230 ms 290 cells. But one of 3 mm and 290 ms had only 2 cells over 35% off. So only short ones are.

A short disc of 6 mm that was found well now has half the trust too, with a margin: 1,280 rightly trusted cells for 1,659. The widths are in mm, and were chosen for conductivities of 0.1 to 0.4.

## The scan
It follows the descent, since the pattern of the durations shapes the T waves. The variance comes from the best run's residual, over the number of its independent values. These fits guess 150 ms. They were measured before the jump went to the least of a parabola.

| truth, signals and noise | 0.5.0 | now |
|---|---|---|
| 210, unipolar, 5% | 150, no trust | 199, trust 0.96 |
| 210, bipolar, 0.5% | 150, no trust | 199, 0.95 |
| 200 with a disc of 160, unipolar, 2% | 154, no trust | 194, 0.96 |
| 150, bipolar, 0.5 to 5% | 150, 0.87 | 150, 0.87 |
| 150, bipolar, 10 to 40% | no trust | no trust |

**Tests.** `tests/outputs/test_duration_fits.py`.
