# The regulariser and its default weight

## The problem
One default must serve a 7 mm optical map and a 110 mm heart, at any spacing.

## The form
The misfit is a mean over observations, so the regulariser is a mean over cells, of a gradient in
1/mm. A sum over cells, or differences between neighbours without the spacing, would change its
meaning with each refinement. A bump of width l in the logarithm moves times in proportion to l and
costs 1/l², so the weight sets a length in mm, and only as its fourth root.

## The value
The two tests pull in opposite directions.

The real optical map, on the engine, as RMS residual / held-out residual in ms. The aims are 0.2 and 0.25.

| weight | two fields | `"scale"` |
|---|---|---|
| 0.001 | 0.149 / 0.155 | 0.166 / 0.203 |
| **0.005** | 0.171 / 0.168 | 0.183 / 0.219 |
| 0.02 | 0.201 / 0.196 | 0.212 / 0.252 |
| 0.1 | 0.248 / 0.249 | 0.262 / 0.308 |

A planted scar in a 12 mm sheet with one beat and 0.2 ms of noise, in a JAX model. The figure is the
field's error as a share of the first guess's.

| weight | 0.001 | 0.003 | 0.01 | 0.03 | 0.1 |
|---|---|---|---|---|---|
| smoothness | 1.01 | 0.71 | 0.43 | 0.28 | 0.19 |
| total variation | 1.23 | 0.81 | 0.30 | 0.12 | 0.06 |

Our first guess, 0.1, is good for the scar and cannot fit the real map. Smoothness got 0.005, which
meets both aims on the map with a margin. It leaves a single noisy beat on a sheet grainy; more beats,
or a wall several cells thick, average the noise out: in the
ventricles it finds a planted scar with a Dice score of 0.95. Total variation is asked for when a scar is
sought, so it got 0.03.

A weight taken from the data, by the discrepancy principle or the held-out residual, would do better
on both. It needs several fits, or an objective that moves during one, so we left it to the user.

## Continuing a fit of `"scale"`
The regulariser acts on the factor, so that a guess with known layers is not smoothed away. At first a
continued fit took the earlier result as its guess. That reset the factor to 1, and with it the
regulariser and the bounds: a test fit stopped at a loss of 0.05237 and went on from 0.05209. The earlier
result now only sets the factor's start.

## Sparse electrodes
The misfit is a mean, so it does not know how few observations there are. We planted a patch of 0.45 times the conductivity in a masked
slab of 5,610 cells, with three beats of 400, 150 and 60 electrodes, 0.15 ms of noise and a fifth held out, and took 40 iterations.

| weight | fitted residual, ms | held out | the field's error, as a share of the guess's |
|---|---|---|---|
| **0.005** | 0.093 | 0.193 | 1.19 |
| 0.05 | 0.116 | 0.180 | 0.79 |
| 0.5 | 0.154 | 0.171 | 0.51 |
| 5 | 0.210 | 0.172 | 0.50 |

With the default the patch shows, but the grain around it makes the field worse than the guess. The manual's sign of this, a rising
held-out residual, hardly appears: that one stays flat while the fitted one sinks below the noise. Their ratio does show it (2.1, 1.5, 1.1
and 0.8), so a fit now says when it is over 1.5. A default that grows with the cells for each observation would probably serve better.
It would change the bits of every released fit to electrodes, and is not built.
