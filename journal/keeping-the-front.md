# No step loses a front

## The problem
A guess at a third of the recorded speed leaves a residual of 13 to 17 ms. No front at all leaves only the times' deviation, about 6 ms, if the clock is fitted.
So the search accepted a step after which its found site no longer captured, and stopped with a gradient of 0. Only lifts and turns looked at the unreached share.

The trial is a 64 x 64 sheet at 0.62 mm with 400 electrodes, no given site, true speeds of 1.0 to 1.2 m/s against a guess of 0.4, 0.5 ms of noise and 25 iterations.

## The rule
Each beat is judged alone, since one lost beat of thirty is 3% of the pooled share. A front that has ended must keep 0.8 of its reach, and one that the run's end cuts off a quarter.
A single strict limit would stall a fit whose run is too short, before the verdict could say so. A beat with only traces counts its activated cells, and only while its traces are
unexplained, since a recording below the threshold is sound. These limits were reasoned, not tuned. The rule holds in lifts, shifts, turns, descent, the coarse descent and the passes.

## Rejecting is not enough
A found site shrinks while the tissue is too slow, and then any faster tissue loses it. The search stalls at that limit. 0.3.0 did so too, where the lost front had the higher loss.

| of 18 fits | no front | stopped early, above 0.7 ms | at 0.48 to 0.64 ms | gradients, on average |
|---|---|---|---|---|
| 0.3.0 | 2 | 4 | 12 | 34 |
| reject and halve the step; radii go back once to where they began | 0 | 9 | 9 | 23 |
| **reject and shorten as usual; at every second loss, radii grow by half** | 0 | 0 | 18 | 33 |

My first guess was that the first radius always captures. It is 1.24 mm there, and the fits end with 1.8 to 3.7. Halving looked right, since a loss without a front says nothing of the parabola, but five halvings
only reach a sixteenth. I did not try the two changes apart, nor rejection alone.

The new least radius is 1.5 times the narrowest fitted one, for all sites alike, so a large site of another beat is left alone. Sixteen fits of `bench/fit_truth.py` (`varied`, `no-site`, `several-sites`, `site-outside`) print the same scores as before.

## What it does not see
One of several sites in a beat can stop capturing while the others' fronts still reach every point. Only the loss judges that step.
That is the open bug fits-17. On six sheets with one weak site, it had stopped firing in all, and the field was 0.38 to 0.71 off in its logarithm. No verdict said "Converged".
