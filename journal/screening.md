# Wrong annotations, and when a fit has converged

## The problem
A least-squares fit turned a late electrode into scar, and said "Converged" whenever its loss stopped falling. A hold-out drew cells, so
on a map coarser than the grid each held-out pixel was also fitted: the held-out residual was 1.04 times the fitted one, and is 1.74 with
whole pixels. The history pooled beats by their raw weights, which hid a beat that never captured.

## The test for a wrong annotation
It comes from a prototype on an eikonal surrogate. There Huber's loss erased scars in the ventricles (Dice 0.04 to 0.08, against 0.26 to
0.77), since only 2 to 4 electrodes lie on a scar and they look like errors. A comparison with the 8 nearest neighbours did not.

| version | `bench/fit_truth.py late-clumps`, from seed 0 |
|---|---|
| one round, as in the prototype | 2 of 4 hold. The uniform sheets ran from 0.08 to 2.7 of the truth |
| up to 6 rounds | 8 of 8 hold |

Later rounds allow a front's whole time between neighbours. Otherwise removing one electrode of a scar would make the next look alone.
That is reasoned, not measured.

The prototype also allowed that whole time wherever the fitted field was slow. We left this out, since the screening sees no field. On the
ventricles, after 4 iterations, it set aside 3 points where 3 were late, and none beside a scar (2 seeds each). But two of ten finished
fits of a scar had each set aside one sound electrode, and they had the worst Dice: 0.66 and 0.44, against 0.80 to 0.96. We have not shown
that the screening was the cause, but that clause is the first thing to try.

## When the points may change
Only the last option was built.

| option | why not, or why |
|---|---|
| once, on the recorded times, as the job is prepared | a front takes longer between a ventricle's electrodes than a 20 ms error |
| at set iterations, evaluating the same fields again | a gradient for each screening |
| at every evaluation, as part of the loss | the loss jumps as a point goes, so the line search would favour steps that shed points |
| at every evaluation, with the trial also measured over the last accepted points | two more stages with no exchange; the search compares like with like |

The accepted points are a short list in the driver's saved state. Dropping it when a save is read fails
`tests/promises/screening_test.cpp`. Few points are gathered at the driver, since 250 electrodes in 512 blocks have no neighbours at home.

## The verdict's limits
| limit | first guess | what we saw | now |
|---|---|---|---|
| correlation | 0.3, from the prototype | sound fits stayed below 0.12; correlated noise gave 0.15 to 0.29 in several | 0.12 + 1.25 / sqrt(points) |
| a negligible residual | 0.3% of the times' deviation | the fields took up smooth noise, and left 0.03 ms beside a field of 0.72 to 1.5 | |
| the same | 0.02 ms | 0.010 ms beside a field that reached 1.24 | 0.005 ms |
| unevenness | none | a wrong site left 0.63 ms with a correlation of only 0.19, and an unevenness of 1.86 | 1.25; 60 sound fits gave 0.95 to 1.19 |

We had expected a wrong field to leave a large residual. With smooth noise it leaves one below the noise. The price of the low limit is
that a scar fitted to times with no noise may be said to have a pattern: it leaves 0.009 to 0.035 ms, which is the regulariser's.

The limits on size, on the share set aside and on traces are judgements, and were not tuned. The results on fresh seeds are in
[the manual](../docs/performance.md#how-true-a-fit-is).

## The test, in detail
Every evaluation compares each point's residual with the median of its 8 nearest neighbours'. A wrong annotation differs from all its
neighbours, while a scar delays several points and those behind them. So a point is set aside if it differs by more than each of these:

| cause | most that it explains |
|---|---|
| noise | 5 robust deviations of the beat's differences, and more for a point of less weight |
| tissue | a front's usual time between neighbours; or 8 deviations of the neighbours' own residuals, if that is less and the conductivity at the point is at least 0.86 of the points' median |
| the grid | 0.1 ms |

The test is repeated on the points that remain, up to 6 times, which removes a clump from its rim inwards. A point comes back as soon as
the fields explain it. Held-out points are screened too, but have no say about fitted ones.
