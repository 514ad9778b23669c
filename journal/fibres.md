# Fitting the fibres

## The problem
The fibres had a gradient, but the optimiser worked in logarithms and a direction has none. A direction also has two degrees of freedom
in three numbers, and no sign: fibres from a tensor image come with signs at random, so a regulariser on the components would read a
flip as the steepest possible edge.

## What the optimiser moves
We weighed three forms on paper and built the last.

| form | against it |
|---|---|
| two angles | a pole, near which one angle's slope vanishes; a seam at 180°; both depend on the grid's axes |
| a free vector, normalised only in the equation | steps across the fibre lengthen it, and a cell's slope falls with its length, so cells slow down unequally |
| three components, put back on the unit sphere after each step | three fields of history where two would do |

L-BFGS did not change. Its pairs are differences of unit vectors and of slopes along the sphere, with no transport between tangent
planes. In the runs below, 50 iterations took 51 to 57 evaluations, so few steps are refused for that.

The regulariser reads the squared sine between neighbours. Every formula is then odd or even in each cell's sign, and a test flips half of
the guess at random and gets the same bits, flipped. A region's first direction is the main eigenvector of the mean of f f'.

## The weight, and our wrong guess
We expected the conductivities' weight, 0.005, to serve, since an angle in radians and a logarithm are of a size. It fitted the times down
to the noise and left single cells up to 90° wrong. The squared sine is flat at 90°, so such a cell is not pulled back.

Four beats with 0.2 ms of noise, 50 iterations. Each entry is the RMS error of the angle / its largest error, in degrees. "Step" is the
most that an iteration may change a component. In the third column both fields had the row's weight.

| weight | step | sheet | sheet, guess along y | sheet, with `"scale"` | slab |
|---|---|---|---|---|---|
| 0.005 | 0.5 | 4.3 / 61 | 9.7 / 87 | 7.8 / 89 | 10.0 / 90 |
| 0.005 | 0.15 | 3.8 / 22 | 6.0 / 88 | 7.7 / 88 | 10.4 / 89 |
| 0.1 | 0.5 | 1.9 / 12 | 4.2 / 86 | 5.7 / 83 | 4.7 / 89 |
| 0.1 | 0.15 | 2.0 / 12 | 2.0 / 16 | 4.9 / 82 | 4.9 / 86 |
| 1 | 0.5 | 2.4 / 18 | 5.3 / 87 | 2.8 / 17 | 6.5 / 42 |
| 1 | 0.15 | 2.4 / 18 | 3.1 / 67 | 2.4 / 17 | 6.4 / 42 |

Commit e879d62 has the first row. The short step matters where the guess is far off, and cost no evaluations. A weight of 1 oversmooths the
slab, whose residual rises from 0.200 to 0.217 ms. We chose 0.2 and 0.15. For total variation, weights of 0.03, 0.12 and 0.5 gave 2.3°,
2.3° and 3.2° on the sheet, and we took the middle one. All of these recordings are synthetic and come from the fit's own grid.

## Two things that were wrong beside it
- **`verify` would have tested nothing.** Its direction was a share of each value. For the default fibre (1, 0, 0) that only stretches it,
  which changes no time, so the three tests of the run compared zero with zero. A parameter of 0, such as `damping`, was not moved
  either. Those now move by a share of 1.
- **The stability limit was the guess's.** On an uneven spacing, turning a fibre towards the finest axis lowers it. A fit now takes the
  worst direction.

## Parameters that may be zero
A logarithm never reaches 0, and a blocked channel is exactly that. Bounds that reach 0 give a level that is linear between them, so the
bounds supply the scale that a logarithm has by nature. Bounds above 0 keep the logarithm, and with it the bits of every earlier fit.
