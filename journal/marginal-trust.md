# Trust counts what the other fields could explain

## The problem
A fit of `sigma_l` and `sigma_t` to one beat left 1.08 of the guess's error in `sigma_l`, with a median trust of 0.98. Each field's curvature was taken with the others held, as if they were known.

## The rule
A patch's curvature is a small matrix over the fields. Each field now counts with its Schur complement, where the others are free within the contrast that trust speaks of.
The probes still give the diagonal, so a fit of one field keeps its bits. What was missing is the correlations.

## Where the correlations come from
`bench/fit_marginal.py map`, four seeds. These are the median trusts of `sigma_l` and `sigma_t`.

| | one beat | two |
|---|---|---|
| the errors that are left | 0.96, 0.76 | 0.48, 0.37 |
| products of the probes' slopes, blurred over a cell | 0.97, 0.98 | 0.98, 0.98 |
| over 3 cells; over 6 | 0.96, 0.98; 0.97, 0.98 | 0.98, 0.98 |
| over a cell, disbelieving half of each curvature | 0.92, 0.96 | 0.96, 0.98 |
| all fields taken to be alike | 0.27, 0.70 | not run; it can't credit a second beat |
| **the directions of the fronts** | 0.27, 0.70 | 0.95, 0.97 |

I expected one beat's slopes to be nearly proportional, and they are not. My explanation, which I did not test, is that a conductivity's gradient also moves a front, and random residuals are rough enough to show that.
A wider blur trades it for the bending of the front. So a heart takes its correlations from the angle between each beat's front and the fibres, which has no noise, and gives one beat exactly one direction.
A beat counts by its recorded points nearby. Stencil models have no front, and keep the probes' products.

Beats from nearly one site differ slightly, and a curvature of a thousand would make full trust of that. So a tenth of each curvature is disbelieved. That share is my first guess, and was not tuned.

| errors; trusts | one beat | two | four |
|---|---|---|---|
| 300 electrodes | 0.84, 0.77; 0.25, 0.50 | 0.64, 0.56; 0.73, 0.81 | 0.46, 0.36; 0.92, 0.93 |
| a coarse grid | 0.83, 0.62; 0.21, 0.74 | 0.47, 0.37; 0.91, 0.95 | 0.31, 0.26; 0.96, 0.96 |
| a wall | 0.74, 0.66; 0.27, 0.70 | | 0.33, 0.20; 0.98, 0.98 |
| three regions | 0.09, 0.02; 1, 1 | 0.03, 0.02; 1, 1 | 0.02, 0.02; 1, 1 |

A large region is settled by one beat, since the front bends within it.

## Small regions
With 36 regions of 3.2 mm, one beat and 300 electrodes, the errors were 1.0 to 1.6 of the guess's, and the median trusts 0.89 to 0.99. Part of that is the scale: the guess was only 0.15 off, and trust speaks of 0.5.
But 0.99 claims a deviation of 0.05, and the errors were 0.12 to 0.23. One field alone was as bad with 100 electrodes, at 0.29 for a trust of 0.99. So the fault was not in the fields' correlations.
A probe rates a region with all others held, and so credits it with every delay downstream. Without a regulariser nothing holds them.

Eight probes can't invert a matrix over all regions. So above a half, a region's trust is limited to what its own points show: their number, times the variance of its times, over that of the noise, with the same signatures and complement.
The variance is that of the region's cells and not of its points, since one point in each of a few large regions does settle them.

| two seeds | median trusts before | after | errors where trust is over 0.75, before | after |
|---|---|---|---|---|
| `sigma_l` | 0.95, 0.89 | 0.80, 0.61 | 0.17, 0.21 | 0.10, 0.18 |
| `sigma_t` | 0.99, 0.98 | 0.95, 0.95 | 0.17, 0.12 | 0.11, 0.12 |

Fits with traces, and stencil models, still rate a region with the others held. I did not measure those.

## Cost
No further gradient. A heart takes one blur and one ghost fill for each beat, once. A stencil model takes a blur for each field and probe, and one for each product.
