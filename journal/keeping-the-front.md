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

## One site of several
A site could stop capturing while the others' fronts still reached every point, so the beat's reach did not show it (fits-17). Each sphere and box now has a front of its own.

Counting the cells that a stimulus activates would not do, since one that fails still activates some. A limit on the time at which a ring is reached would need the speed.
So two thin shells lie 1 mm outside the site: its own front comes to the inner one first, and any other to the outer one. That needs no speed, and holds beside walls.
A site that another front reaches by 1 ms after its end is needless, and may go. The blocks hand in each shell's earliest time as a maximum, with the screening, so it costs no stage and no order matters.

| six sheets with one weak site | it still fires | residual, for noise of 0.3 ms | error of the field's logarithm |
|---|---|---|---|
| before | 1 | 2.1 to 2.2 ms in five | 0.46 to 0.49 in five |
| with the rule | 6 | 0.29 to 0.31 ms | 0.15 to 0.20 |

A site that the recording does not show is still overtaken: its start goes from 10 to 24 ms, in the same 22 gradients. Four seeds of `several-sites` in `bench/fit_truth.py` have the scores and gradients of 0.3.0.

I expected the search to stall at the limit, and the verdict to name the site from the rejected steps. It did not stall. It made a patch at half the true conductivity, in which the site lingers for 5 to 10 ms
before its front leaves, and the residuals looked like noise. So a third shell gives the front's speed, and a site whose front took over twice as long as that allows fails the verdict.

## Regions and traces
A stimulus that is a region has no outline to lay shells around (fits-18). Its shells now follow from each cell's distance through the tissue, which the blocks spread in a fixed number of exchanges.
A box round the region would have been less code, but says nothing of a ring or a bent line. The weak region of the case fired in none of the fitted tissue before, and in all of it now.

I had written that a beat with only traces has no map of times. Every cardiac beat has one, so its spheres had been guarded all along. The same mistake had a worse effect: the rule that such a beat
counts its activated cells was never reached, so its only front could be lost. A unit test shows that; the one fit that I tried did not lose it.

A region of several patches counts as one site, whose front is kept while any patch fires.
