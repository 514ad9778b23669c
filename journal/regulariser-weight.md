# The regulariser and its default weight

These fixed weights are no longer the default: see [default-objective.md](default-objective.md).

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
| 0.005 | 0.093 | 0.193 | 1.19 |
| 0.05 | 0.116 | 0.180 | 0.79 |
| 0.5 | 0.154 | 0.171 | 0.51 |
| 5 | 0.210 | 0.172 | 0.50 |

With 0.005, then the default, the patch shows, but the grain around it makes the field worse than the guess. The manual's sign of this, a rising
held-out residual, hardly appears: that one stays flat while the fitted one sinks below the noise. Their ratio does show it (2.1, 1.5, 1.1
and 0.8), so a fit now says when it is over 1.5.

## A default that follows the data
A warning leaves the wrong field in place, so we swept six weights over five new cases and five densities (`bench/sparse_electrodes.py
--weight ...`, seed 0). This is the mean over the cases of the field's error, as a share of the guess's.

| cells for each electrode | 0.005 | 0.02 | 0.08 | 0.3 | 1.2 | 5 |
|---|---|---|---|---|---|---|
| 1 | 0.52 | 0.39 | 0.30 | 0.26 | 0.27 | 0.34 |
| 3 | 0.77 | 0.57 | 0.40 | 0.30 | 0.29 | 0.34 |
| 10 | 0.93 | 0.74 | 0.53 | 0.38 | 0.34 | 0.37 |
| 30 | 0.90 | 0.79 | 0.63 | 0.48 | 0.39 | 0.39 |
| 100 | 0.78 | 0.73 | 0.65 | 0.58 | 0.51 | 0.48 |

The noise that a mean lets through suggests a weight in proportion to the cells for each time. That was our first guess, and it is too
timid: it gives 0.15 at 30 cells, where the best is 1.2 or more. The reason is that 0.005 is already too weak for independent noise on a dense
map, and dense maps must keep their bits. So the weight grows as the square, from 2 cells for each time, which leaves room for dead pixels, up to
1.28. More gains little. On another seed it beat 0.005 in all 20 sparse fits, and the worst error
fell from 1.44 to 0.85.

The other weights grow only in proportion. For total variation, 0.3 was the best or level with it in all four cases at 10 cells, and 1 at 30.
For fibres we thinned the recordings of a winding field like the example's; the figure is the RMS error in degrees.

| cells for each time | 0.2 | 0.8 | 3.2 | 12 | 50 |
|---|---|---|---|---|---|
| 3 | 2.26 | 1.81 | 2.05 | 2.81 | 4.49 |
| 10 | 3.92 | 2.77 | 2.49 | 3.02 | 4.57 |
| 30 | 5.45 | 3.47 | 2.72 | 3.12 | 4.80 |
| 100 | 7.11 | 4.78 | 3.61 | 3.74 | 5.20 |

Left at 40 times `smoothness`, their weight would have reached 51, and lost most of the gain.

The weights are written into the job as it is prepared, in fields that it already had. The nodes' defaults did not move, so a stored job
goes on with its objective. Held-out times count, or a dense map with a large `held_out` would have changed.

### What it costs
The real atrium has 7.7 cells for each point. Its held-out residual hardly cares: 2.206 ms at 0.005, 2.198 at the new 0.073, and 2.198 at 0.3.
That of the first fit in the manual fell from 0.118 to 0.108 ms.

The real optical map disagrees with the planted cases. We thinned it, and took the RMS error in ms on the pixels left out, over three draws.

| cells for each time | 0.005 | 0.02 | 0.08 | 0.3 | 1.2 |
|---|---|---|---|---|---|
| 3 | 0.207 | 0.229 | 0.262 | 0.309 | 0.385 |
| 10 | 0.258 | 0.265 | 0.285 | 0.344 | 0.428 |
| 30 | 0.389 | 0.418 | 0.491 | 0.500 | 0.513 |
| 100 | 0.508 | 0.558 | 0.646 | 0.640 | 0.604 |

There the new default predicts up to a third worse. Probably its neighbouring pixels share their noise, so that following them pays. A weight in
proportion would lose nearly as much at 30 cells. We accept it, since a field that is too smooth misleads less than one that is worse than
the guess. The count of cells also makes the default depend on the spacing, which a given weight does not. Times for each mm³ would
not, but could not leave every dense map alone.
