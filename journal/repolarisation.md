# Repolarisation is a second crossing

## The design
A fall through a threshold has the same formula as a rise, and the same two seeds. So a fall is a sample like any other, whose voltage after the step is the lower one, and both kinds of time share one sampler and one loss.
A duration's loss reads both maps, and its pull goes to the activation with the other sign.

Falls are found outside the cell models' loops, by comparing a row with a copy from before the step. Putting the test into those loops would have doubled their variants, for every model and plug-in.
This way a job without repolarisation runs the loops that it ran before. With durations, a dense gradient takes 3 to 7% longer (`bench/outputs_cost.py`).

## Fitting durations
The regulariser's default weight is [the pull of pure noise](regulariser-weight.md). For activation times that grows with their spread, since a conductivity stretches them all. Durations have hardly any spread at a uniform guess,
but `tau_close` scales their whole length. So their weight grows with that length. No factor in it was tuned.

The share of the guess's error that a default fit left, from `bench/fit_durations.py` with seeds from 10. The noise is 2 ms unless stated:

| planted | recording | seeds | left |
|---|---|---|---|
| hills | a map | 10 | 0.05 to 0.11 |
| hills | a map, with no noise; with 10 ms | 3; 5 | 0.03; 0.09 to 0.14 |
| hills | maps of both times, with a fitted offset | 5 | 0.05 to 0.08 |
| hills | 200 electrodes; with 5 ms | 10; 5 | 0.10 to 0.18; 0.16 to 0.25 |
| a disc | a map; with no noise | 10; 2 | 0.14 to 0.18; 0.17 to 0.18 |
| a disc | 200 electrodes; 60 | 10; 3 | 0.21 to 0.28; 0.40 to 0.45 |
| a disc, and a scar that is fitted too | 400 electrodes, with their activation times | 5 | 0.19 to 0.26 |

A disc keeps a sixth of its error even with no noise, probably because neighbours repolarise together and so blur its edge. Most rows were measured before wrong annotations were set aside.

## Wrong annotations
At first, recorded repolarisation was only measured for the verdict. Then 2% of wild durations in a map left 0.75 of the guess's error, for 0.11 without them. So they are now [screened](screening.md) as activation times are.

That test lets a point differ from its neighbours by the time that a front takes to reach them. For durations the same number is near 0, which would put the rim of any real patch at risk.
A fixed 20 ms for each mm was tried in its place. With action potentials of 40 ms it missed one or two of six wrong points, which left about 0.5. The allowance is now 5% of the simulated value for each mm.

With 5% of the points off by 100 ms or so, maps of hills left 0.05 to 0.08, and 200 electrodes on a disc 0.21 to 0.29. In five fits of discs with little or no noise, and no wrong point, none was set aside.

## What went wrong
The pull left out `repolarisation_weight`, so a weight of 0.1 gave ten times the true gradient. The loss was written for activation times, whose weight is always 1. The random jobs of `tests/combinations` showed it.
