# The clock and the sign of recorded signals

**The problem.** A fit took the recording's first sample for the run's time 0, and only the sites' starts could make up for another clock. Models working as testers found three wrong answers that said "Converged":

- An ECG that was cut 4 ms late gave a scale of 1.46 for 1 ([manuals-7](bugs/manuals-7.md)). The start rested on its bound of 0.
- A QRS 40 ms later than guessed gave conductivities 38% low. The start stopped halfway, in a local minimum.
- A site that was guessed at a strip's wrong end gave a gain of -1.07 and a reversed map.

## Options for the clock

| option | outcome |
|---|---|
| Let a start go 1 ms below 0, in every fit | Built and undone earlier: sound scars drifted to the new bound ([tines-3](bugs/tines-3.md)) |
| If a start ends on its bound, search again with the run begun 10 ms earlier | Tried by padding the recording by hand: 1.46 became 0.98. Not built. It cures one direction only, and no pinned site has a start to rest on a bound |
| Scan whole samples once, at the first guess | Not built. A guess that is too slow looks like a lead-in, so the scan would take over the guess's error. A pinned site would keep half a sample's error |
| **Find the best offset in the loss, at every evaluation, as the gain is found** | Chosen |

One block holds all of a beat's signals, so the scan needs no further run and no message. The offset is at a minimum, so it adds nothing to the gradient, and the search never sees the valley between the clock and the speed. It reaches boxes, pinned sites and any pulse, since it moves no stimulus. Every offset is compared on the same recorded samples, so none gains by dropping some.

A free offset in the only search would bring tines-3 back. So it is a second search, which must lower the misfit by 9 variances of the noise. The regulariser has no say in that. It must also have found another clock: two searches that were cut short differ by more than noise, and the second once took a sound fit's delay of 6 ms from its site's start. Successive residuals that correlate by r count as (1 - r) / (1 + r) of a value each.

Results stay on the run's clock, and state `signal_offset`. Shifting the maps and starts back would give negative starts, which no job can repeat.

## Figures

`bench/fit_offsets.py 0 -1.5 -4 35.5` has six sheets for each offset, with 5% noise, twelve leads and a guess up to 40% off. Three have a scar, which an ECG hardly shows, and two have two sites. The error is the RMS of the logarithm of the scale over the truth. The seeds were not used in development.

| the recording's time at the stimulus | uniform sheets, 0.5.0 | now | scars, 0.5.0 | now | the onset's largest error now |
|---|---|---|---|---|---|
| 0 ms | 0.009 to 0.017 | the same fits | 0.22 to 0.24 | the same fits | 0.17 ms |
| -1.5 ms | 0.12 to 0.22 | 0.009 to 0.016 | 0.25 to 0.35 | 0.22 to 0.23 | 0.28 ms |
| -4 ms | 0.35 to 0.38 | 0.013 to 0.016 | 0.36 to 0.50 | 0.22 to 0.23 | 0.24 ms |
| 35.5 ms | 0.54 to 0.97 | 0.014 to 0.018 | 0.59 to 1.05 | 0.22 | 0.27 ms |

0.5.0 said "Converged" for 11 of the 12 that were cut late.

**A wrong guess.** Beats with recorded times were left out at first, since times fix the speed. But well-weighted signals outvote them: 4 ms late, beside 25 times, a scale of 1 was 1.37 and "Converged". So they are tried too, and each kind of recording adds its own variances to the comparison.

**The cost.** The six sound fits take 1.7 to 2.2 times the cell-steps, for a second search that loses. With the higher default of iterations too, `bench/fit_signals.py unipolar --seeds 400 400` took 55 s for 11 s, in one run of each on a busy machine; its Dice went from 0.98 to 0.99. A trigger would save the second search, but none was found that is no guess: a lead-in leaves its start off the bounds, and the fields leave little slope by the offset. Giving `signal_offset` a number or `"fit"` makes it one search again.

## The sign

Where the direction is in doubt, the scan counts only positive gains, since half a period's delay turns a wave over. If the best fit's gain is still negative, a third search begins with the beat's sites mirrored in the grid's centre. The burden is reversed there: the upright fit is taken unless it is worse by 9 variances. On the strip it finds the true end.

A mirrored site may miss a mask's tissue, or stop in a local minimum. So a negative gain that survives is a fault, and takes all trust. That also hits a recording whose sign really is reversed; the verdict says to negate it. Refusing negative gains outright was not chosen, since with pinned sites or recorded times they are sound.

**A wrong guess.** The scan at first counted only positive gains in every beat. So a pinned site's reversed ECG, which is sound, never found its clock: cut 4 ms late, it gave a scale of 1.33 and "Converged". Now both signs count where the direction is not in doubt. In 30 random fits with 1 to 9 leads, the upright recordings ended as before, and the reversed ones as the upright. Before, none of the 23 that were reversed and on another clock had found it.

## A run that ends in the QRS

A model working as a tester cut an ECG 3 ms late, and ended the run at 20 ms, with a front under way. The recording's last samples were compared with the simulation's held value. The fit shortened that overhang to 1.4 ms, and said "Converged" of a scale of 1.24.

Leaving those samples out was not built. The loss would jump whenever a fitted offset drops one, and a search that drops 12 values of mere noise would win by more than the 9 variances. So it is a fault, whose cure is a longer run. The error in speed is about the overhang's share of the run, so one under 2% passes.

## Three smaller causes

- **Held-out leads.** The seed took I, II and aVL, which the other three limb leads give exactly. Now an elimination over the leads' weights returns each such lead to the fit, and the next in the seed's order that nothing else gives takes its place. If every lead is redundant, as in a loop of pairs, all leads of one electrode are held out. Only recorded leads count, which also cures [tines-4](bugs/tines-4.md).
- **A surplus site left the mask,** and the fit's own beat was then refused. Rejecting such steps would stall the search at the wall, and the driver has no mask to project on. So an idle site that covers no tissue is dropped before the search's last run. Its start is 1e9 ms, and not the run's end, or a longer prediction would fire it. A fit with a coarse grid may end without such a run, and then drops only a site that gives no cell any charge.
- **"Flip the map"** was said to a beat with no map. Such a beat has advice of its own.

**Beside a loose clock of repolarisation times,** the signals' offset used not to be tried, on the idea that only their clock could tell how long the durations are. But the distance from their spikes to their T waves tells that on any clock. With a lead-in of 25 ms, a strand kept the offset 0 and failed its verdict. Without that exception it finds the offset to 1 ms, and so do strands with 8 and 60 ms. A sound strand keeps its result, at 2.8 times the cell-steps.
