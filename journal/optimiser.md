# The optimiser

## The problem
A gradient of the full run takes a minute or more, so evaluations are the cost. The aim is to come
within 1% of SciPy's L-BFGS-B in at most 1.2 times its evaluations. No vector may leave its block, and
every vector that must survive a crash is 33 MB a node, on three disks.

## Which L-BFGS
We tried the options in a throw-away JAX model of a sheet, 48 x 48 cells unless noted, before writing
any C++. The table gives the evaluations needed to come within 1% of SciPy's loss after 50 iterations.
A dash means not within 55.

| problem | SciPy | 10 pairs | 5 pairs | **diagonal** | smoothing 1 | smoothing 8 | smoothing 2 and diagonal |
|---|---|---|---|---|---|---|---|
| scar, weight 0.1 | 21 | 21 | 28 | 18 | 22 | 34 | 20 |
| scar, weight 1 | 15 | 13 | 19 | 15 | 14 | 16 | 13 |
| no noise, no regulariser | 57 | 51 | - | 41 | - | - | - |
| no noise, two fields | 49 | 44 | 55 | 34 | 44 | 53 | 34 |
| 5% of the cells recorded | 33 | 33 | 47 | 30 | 37 | 44 | 35 |
| guess 4 times too low | 51 | 54 | - | 37 | 48 | 42 | 32 |
| tight bounds | 13 | 12 | 14 | 12 | 13 | 14 | 13 |
| total variation | 27 | 26 | 30 | 21 | 26 | 42 | 20 |
| three beats, two fields | 32 | 30 | 35 | 20 | 31 | 45 | 27 |
| 96 x 96 cells | 21 | 20 | 24 | 16 | 19 | 21 | 16 |
| optical map, one field | 12 | 13 | 13 | 13 | 10 | 9 | 8 |
| optical map, two fields | 23 | 25 | 28 | 23 | 24 | 24 | 16 |

"Diagonal" starts each two-loop recursion from sqrt(sum s² / sum y²) in each cell, over the stored
pairs, in place of one number for all cells. "Smoothing c" starts it from (1 + c L)⁻¹, with L the
grid's Laplacian.

- **Five pairs, to spare the disk, fail.** They exceed 1.2 times SciPy on four of the twelve, and miss the goal on two more.
- **Smoothing was our favourite, and lost.** We expected the regulariser to set the conditioning. It
  clearly helps only on the optical map and the low guess. A likely reason is that the misfit's own Hessian already smooths,
  since a time is an integral along a path. It would also need several ghost exchanges an iteration.
- **The diagonal wins almost everywhere, and is free.** It is worked out from the pairs in the pass
  that reads them, so it takes no storage and no message. It is not sensitive to its floor: 0.01,
  0.1 and 1 times the mean took 38, 41 and 47 evaluations without noise, and 33, 30 and 29 with 5% recorded.

Projection stands in for L-BFGS-B's search for the Cauchy point, which sorts all cells' breakpoints.
Cells that a bound holds are left out of every product. That set changes, so all 131 products are taken
anew in each iteration. On the engine the counts are 0.38 to 1.00 times SciPy's over twelve problems
([the table](earlier-runs.md#the-optimiser-against-scipy)).

## Ten pairs for the price of five
The history is the last 11 points with their gradients, and s and y are their differences. Points
are rounded to single precision before they are evaluated, so s is exact. A point and its gradient
then share one array of doubles. A field keeps 11 arrays for its history where the textbook form keeps
22, and writes one for each iteration where that writes four. The first guess is evaluated unrounded,
so iteration 0 has the misfit of the plain gradient job.

No direction is stored. A trial point is a combination of kept arrays with 21 saved coefficients, so
a restored fit rebuilds it bit for bit. A test drops everything else before every evaluation.

## A guess that is too slow
Unreached cells have no derivative. In the JAX model a guess 4 times too low took 37 evaluations where
the healthy guess took 18, and below some value nothing conducts and the gradient is zero. So a fit
first doubles the whole field while over 5% of the observations are unreached. On the engine, a guess
5 times too low now takes 20 evaluations against SciPy's 52, and one 150 times too low converges.
The price is one to three wasted evaluations where the run is simply too short for the recording.

## Its own cost
410 ns a cell for two fields, of which reading the pairs is a third and the regulariser a sixth. `-O3` on
the chunk loops and cheaper neighbour look-ups gained nothing that we could measure on a loaded
machine (505 against 440 ns), so both were dropped. In the fit of the ventricles the optimiser, the
parameters and the loss together took 1.0% of the threads' time.

## Shifts for traces
A fit to traces began with descent. For a uniform 1540 m/s and a guess of 1500 it had a median of 1531.7 after 25 iterations, since the cells
that few waves cross hardly move. I feared that shifts would spoil a background that the user knows, and they do a little. These are RMS errors
in m/s on a sheet of 32 x 32 cells with 16 receivers, from 1500 m/s, after at most 25 iterations:

| truth | descent alone | shifts until one promises under 2% of the loss | **under 10%** |
|---|---|---|---|
| 1540 | 18.7 | 0.00 | 0.00, in 6 evaluations |
| 1650 | 58.5 | 0.00 | 0.00, in 8 |
| 1530 with a bump of 60 | 7.1 | 1.1 | 1.1 |
| 1500 with that bump | 0.82 | 1.15 | 1.14 |
| 1500 with a disc of 1540 | 4.2 | 4.6 | 4.5 |

The limit for times, a shift of 3%, would not do: the first case needs 2.6% in all. The ultrasound example takes no shift, and keeps its digest.

## Known weakness
Without a regulariser, and with many cells activating just as the run ends, the loss is full of kinks.
One such fit, with 97% of its cells unreached, took 222 evaluations for 96 iterations and then found
no lower step.
