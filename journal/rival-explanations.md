# Rival explanations: fits that were wrong and yet trusted

A model working as a tester found three fits that 0.5.0 trusted, though a cause other than the tissue had shaped their fields. The rule for all is that the rival is tried.

| fit | how it showed | what is tried | gradients added |
|---|---|---|---|
| a stimulus too weak for the true tissue | the search stalled, and 89 to 96% of the cells were 1.4 times off and trusted | a doubled stimulus | none unless two steps have lost a front. Then one forward run, and a second search only if a halved stimulus fails |
| isotropic, of 2:1 tissue | "Converged", a trust of 0.97, and a new site missed by 5.3 ms | another uniform tensor | none: one pass over the cells for each beat and field |
| an ECG filtered at 40 Hz | "Converged", with 14% of a uniform sheet over 20% too low | a ladder of low-pass filters | none: sums over the signals |

The last two have no state. They run between the last probe's save and the next one, so a restored fit repeats them.

## A search that is held back
The trial of [pulls-3](bugs/pulls-3.md) ran only if the tissue at a site was bent. A search that stalls while it shifts whole fields bends nothing. Now two lost fronts start the trial too. If the doubled stimulus is clearly better, or stalls as well, nothing has trust.

## Anisotropy (`fit/bearings`)
A front shows the conductivity only in its own direction, so a wrong tensor equals a field that follows that direction. Both give the same fronts, and the flatter is the better fit. A second search would need other fibres in the kernel, and would double the time. It was not built.

The options were compared in NumPy, on fits by 0.5.0: sheets that were flat, scarred, smooth or half slow, with maps, 30 to 300 electrodes, or signals. The table gives the share of the wrong and trusted fits, with ratios of 1.5 to 4, that lie above every sound fit.

| option | sound, wrong fits | found |
|---|---|---|
| least total variation of the field blurred by 0.04 of the radius | | under half. The field follows the direction only in steps, whose variation no smooth term lowers |
| blurred by 0.1, least squares of the slopes | 72, 27 | 0.74. Scars pull the tensor |
| the same, least total variation | 72, 27 | 0.96 |
| the same, blurred by 0.25 | 72, 27 | 0.70. Smooth tissue then looks like a tensor |
| the same at 0.1, judged by the share of the variation that it saves | 72, 27 | 0.30. A scar has most of the variation |
| bins of 0.1, 0.2 and 0.3 of the radius, by the variation saved | 143, 33 | 0.67, **0.91**, 0.94 |

Seven blurs would be about a thousand sweeps on a large grid, so bins were chosen. At 0.2, sound fits saved up to 0.034, and the limit is 0.035. That margin is thin: smooth tissue that varies by 30% may fail now and then, and its rival is then as plausible.

**Left.** One 4:1 sheet, paced in a corner across its fibres, has fronts that all run one way. Its field is flat, and no recording of that beat could tell.

**The limit, tried again.** Another model fitted 343 sound tissues and 113 with a wrong ratio of 1.5 to 3, each to one beat, with 0.5.0. The sound ones were smooth (up to 50% RMS), scarred, graded, half slow, or walls with turning fibres. A copy of the check in NumPy judged them. The last 115 were drawn after the options had been chosen.

| limit on the variation saved | sound fits named, of 256 and 87 | wrong fits named, of 85 and 28 |
|---|---|---|
| **0.035** | 9, 1 | 75, 28 |
| 0.06 | 5, 1 | 71, 26 |
| 0.09 of the field's variation, kept between 0.035 and 0.1 | 2, 1 | 71, 27 |

Weighting the bins by how fast the bearings turn, or taking only the earliest quarter, separated them no better. Each higher limit trusts about as many wrong fits as it frees sound ones, and freed none of the later ones. So the limit stays, and 3% of such tissues lose their trust.

## Filters (`fit/low_pass`)
The first guess was that the fit would absorb the filter altogether. It does so only below the cutoff: from 70 to 120 Hz, the recordings had 0 to 0.65 of the simulation. So the rival must be flat below its cutoff, which four rounds of taking away a triangular mean give.

In NumPy, on 48 ECGs and 36 sets of electrograms, with Butterworth filters that were causal or not:

| recording | misfit saved, in variances of the noise | the signals' share removed | cells over 20% off, in uniform sheets |
|---|---|---|---|
| unfiltered, 51 fits | under 2 | | 0 |
| ECG at 40 Hz | 45 to 1,242 | 1.1 to 2.8% | 7 to 25% |
| ECG at 100 Hz | 39 to 456 | 0.9 to 1.8% | 0 to 2% |
| electrograms at 200 Hz | 190 to 2,870 | 1.5 to 1.9% | 0 |
| ECG at 40 Hz, with `signal_smoothing = 25` | under 11, but one with 37 | 0.1 to 0.7% | 0 |

Filters at 200 Hz pass by their width. Those at 100 Hz fail, though they did little harm to uniform sheets, since scarred ones had up to 33% off. 
**Tried, and undone:** the verdict advised a `signal_smoothing` of three times the filter's width, since that cured the uniform sheets above. But smooth fields had 15 to 51% of their cells off with it, and 1 to 17% without. And a sheet of 16 mm, whose QRS is no longer than that smoothing, came out 28% off and passed the check. The verdict now asks for the unfiltered recording.

**By the power that is lacking.** That ladder misses ECGs that are fitted with a `signal_smoothing`, and some that are filtered causally. A causal filter shifts each frequency by another time, and a smoothed loss hardly sees any filter. Dropping the smoothing from the check would have named two of eight unfiltered ECGs in NumPy, whose smoothed fits had sharp parts of their own. So the powers above each cutoff are compared, beyond white noise's, which needs no phase. The recording is first scaled up to the simulation's size, and a fit that leaves 40% of the signals is not judged. The table gives the share of the simulation's that the recording lacks, less three deviations, in NumPy.

| recording | no smoothing (limit 0.25) | smoothing of 4 to 25 ms (limit 0.5) |
|---|---|---|
| unfiltered ECGs and electrograms | at most 0.00 | at most 0.27 |
| electrograms, causal at 220 Hz | at most 0.09 | |
| ECG, 40 Hz, both ways | | 0.47 to 0.95 |
| ECG, 40 Hz, causal | 0.31 to 0.66 in seven of twelve, and under 0.2 in the others | 0.37 to 0.90 |

**Left.** A fit without smoothing can take up most of a causal filter, and noise of 3% of the peak hides the rest. It can hide a filter from a smoothed fit too. The cure is to filter the simulation in the loss.

## A rim that the field and the residuals share (`driver/program_walls`)
With 64 electrodes in a camera's window, 9% of uniform tissue was over 20% off and trusted. The residuals lacked 0.34 of the wall's lead, at 2.4 deviations, and the slow rim made up for 0.10 more. The limits of [caveats-21](bugs/caveats-21.md) were 2.5 and 0.12, so each part alone passed.

Their sum is what the window predicts. It was 0.29 to 0.83 in 26 windows, and at most 0.14 in 12 sheets with true walls. A rim now keeps half its trust if that sum is over 0.25 and two deviations, and the rim is slowed at all. This adds no gradient and no pass. A second search with open edges was not built, since the kernel has none.

**Left.** The field is as false as before, and such a fit still says "Converged", with a remark. A scar can hide the slow rim: with 30 electrodes, one window kept 7% false and trusted, as scarred sheets with true walls do.

## On new seeds
These are fits by the engine, after the limits were set.

| fits | named |
|---|---|
| 17 sheets with the right anisotropy | 0 |
| 13 with a wrong one | 12. The other had 50 electrodes, and half of it was slow |
| 8 unfiltered ECGs | 0 |
| 5 filtered at 40 Hz | 5 |
| 3 filtered at 100 Hz | 2 |
