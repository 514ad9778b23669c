# Fewer cells for hearts far from a fit, and for signals

## The problem
[The far edges](band-width.md) were only for whole, even tissue, so a real heart never had them. And a job with signals computed every cell. All figures are a model's counts.

## Far edges with a mask
The floor's law holds for a front that slows or stalls too, since such a front lies further from its tail's end. The wait's law does not. So masked and scarred tissue takes the floor, and freezes by [the tail's deadlines](equal-bits.md#how-far-behind), after 24 e-folds. [That was too few](bugs/band-stalls.md), so it now keeps the usual back edge.
A front that then stalls for about 80 ms sends the gradient back to the usual band. The drift's estimate gained the paths' delays and the factor for lingering cells, and the edges are set for a quarter of the drift, to leave room for those.

**One look at the residuals was not enough.** The benchmark's scar lies 7 mm from its site, so after 18 ms its residuals are still 0. They are now looked at again whenever the beat has grown half as old again, while two fifths of the run are left.

| gradient | usual band | now | far from | estimate, of the bound | error |
|---|---|---|---|---|---|
| ventricles at 0.25 mm, against a scarred map | 0.213 | **0.180** | 40 ms | 0.36 | not measured |
| at 0.5 mm, recorded 10% late | 0.345 | **0.277** | 18 ms | 0.12 | 4e-16 |
| with a scar of 0.15, recorded 0.7 ms late | 0.370 | **0.301** | 18 ms | 0.23 | 4e-16 |
| against a map whose scar the front meets after 70 ms | 0.345 | 0.345 | never | | |

That is 1.2 times fewer cells, where a slab's edges had promised 1.5. A wait of 22 ms would add a tenth at 0.5 mm, and 3% at 0.25 mm, but no run could then bear a stall.
The errors are 300 times under the estimates, which take the worst drift of a plane front. Only a band that measured its own drift could use that.

**The first version reran too often.** Of 149 hard seeds that took the far edges, 70 ran again, and about half of those densely. Their worst error was 0.04 of its bound. Three things changed.

- Tissue with a contrast of over 8 keeps the usual band. Its estimates fail for rounding alone, which equal bits would have spared it.
- So does a beat whose stimulus only just captured.
- A far beat that fails after its forward pass goes back to the usual band, and not to a dense run.

Of the same seeds, 69 now take the far edges and 22 run again. Of those, 14 are plane fronts in even tissue, as before.

## Signals
Tissue that rests exactly adds exactly nothing to a signal, so it sleeps. Nothing freezes, since the plateau adds to the signals. A sample between two roundings reads voltages that have spread by three cells, so four cells beside a waking tile must rest.
If they don't, the beat runs densely, since no estimate guards a signal. The band is the same for any tolerance and for a fit's trials. The plateau keeps the fine grain.

Three ECG electrodes over the first 100 ms of the ventricles at 0.5 mm **spent 0.965 of a dense gradient's cell-steps, and now spend 0.206.**

Two kinds of job wake every tile. Beyond a scar of 1e-20 the voltage rests, though its slope by that conductivity is large. And a stimulus of 1e-9 would be lost in the grain, so such a job also rounds nothing. Both were found by reading, and have tests.

**A third kind was found by a tester, and gave wrong answers.** A given lead field can be flat wherever the front goes, so that its signal is only the front's far tail, which the rounding cuts off.
With a bell of 0.8 mm some way ahead of the front, the gradient was 1e-3 from its dense run's and 2% from finite differences. With a signal of 1e-13 mV it was 500 times the unrounded run's.
Such signals are tiny, but a fitted gain scales them up. An electrode at a point sees the front from anywhere, and had no such error.
So a job with given lead fields at first neither slept nor rounded. Now the set-up compares each field's slope in one element of each tile with its largest. Only if one is about 1,000 times flatter are all tiles awake and nothing rounded.

**A cotangent of signals ran twice whenever its loss was negative.** The bound took the root of that loss for a residual. We found it by chance, in the test of the lead fields.

## What lost on paper
A reverse pass in a narrower band than the forward pass seemed to need two layouts of the tape and of the exchange. [It was built later](band-core.md).
A wide forward pass for the times, followed by a whole gradient in the far band, computes no fewer cells than one wide gradient.
