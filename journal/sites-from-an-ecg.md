# Sites from an ECG: many searches on travel times, and their mean

**The problem.** A fit only refined the sites that it was given. From the rule's five sites on the mean ventricles, it left 88% of a public ECG unexplained (PTB's `s0010_re`).

All figures are from the mean ventricles at 1 mm, with 144,523 cells, on a machine that was busy with other work. The choices were made on ten planted hearts with five to seven sites and a noise of 1% of the peak. Errors are those of the map, in ms RMS.

## Where it runs
The search is part of preparing the job, as the search in recorded times is. It needs the whole heart in one place, but only as 8,500 nodes, whatever the grid: 20 MB for 1,200 tables of travel times. The job then holds its sites, so there is nothing to save, and the nodes' plan grows only by the region's points. The cost is that `check` searches too.

## The coarse heart
A node is a box of cells. Its weight in a lead is `-z' K v` for the `v` that is 1 in that box, so an ECG is a running sum over a histogram of the nodes' times.

**Wrong guess: plain travel times would do.** The fast layer is as thin as a front, so the wall holds it back, and its fronts go at two thirds of their stated speed. Averaging the diffusivity over about two of a front's feet mends most of that.

| the true sites on four hearts, with the best speed | map | ECG |
|---|---|---|
| Dijkstra on 2 mm boxes | 3.3 to 4.2 | 38 to 63% |
| with the diffusivity blurred over 1.5 mm | 1.6 to 2.0 | 21 to 32% |
| over 2.2 mm | 1.4 to 1.7 | 17 to 25% |
| **that on 3 mm boxes** | 1.8 to 2.0 | 15 to 25% |
| the true map, on 3 mm boxes | | 12 to 17% |

Links to second neighbours, smoothed tables, hat functions, blurred weights, a laminate's tensor and a learnt delay for each node all left that ECG's error at about 20%.

## The search
So the model's error is larger than the misfit of many wrong answers, which is 10 to 15%. Searches that began at the truth stayed within 3 to 6 ms, but others got as low a cost 10 to 19 ms away.

| on the ten hearts | mean error | under 8 ms |
|---|---|---|
| the best of 16 searches | 8.9 | 4 |
| the one nearest to the other good ones | 8.5 | 4 |
| the best of 36, on 4 mm boxes | 8.8 | 5 |
| their mean map, weighted by cost | 7.0 | 8 |
| that on 3 mm boxes | 6.6 | 8 |
| and with more weight on the beat's first samples | 5.9 | 10 |
| sites that are drawn weakly to that mean | 7.1 | 6 |
| **four times as strongly, with cheaper sites** | 6.2 | 9 |

The weights on the first samples lost on 4 mm boxes (7.2 for 7.0), so their gain may be chance. A mean map has no sites, so the last step anneals the best searches again, with a cost for their distance from it.

**What failed.**
- Above a temperature of about 0.05 the logarithm's cost is too flat, and a search melts to one site. So it starts at 0.03, with sites that cost nothing yet.
- A population that clones its best members reaches lower costs and no better maps: 9.2 to 10.3 on the six hardest hearts. It also leaves nothing to average. It is in the commit "Try a population, weights on the early samples, and starts at the truth in the search for sites".
- Whitening the leads, or the samples, gave 11.3 and 11.9 on those six, for 10.6. It raises just what the coarse heart gets wrong. It is in the commit "Try whitened leads in the search for sites".

**The roofline.** A try moves about 1,500 nodes' weights in a histogram, which is six vector additions through memory for each, and is half of the search's time. Eight independent leads in one wider vector could be three times as quick. The search is a twentieth of a fit, so that was left.

## Piles of sites
In a sheet of 12 by 9 mm, the nodes are the cells, and the search made one wide stimulus out of up to eight sites. Their spheres overlapped, and their amplitudes of 3.2 added up. Of about 40 such fits, one was refused at its first guess, and one blew up after its search, where it was to draw samples.
Now a site is left out if an earlier one is still pacing its centre, and both fits end. Nodes of human ventricles lie further apart than a site's radius, so little should change there; their figures were not taken again. A search may still move sites onto each other, but it steps back from a trial that blows up.

## Keeping sites on a surface
The optimiser has only boxes for bounds. A projection would need an active set on a curved, ragged layer. Instead the source lies at the mean of the region's points near a free point, under a Gaussian. That map is smooth, its derivative is those points' covariance, and one rule serves a layer, a volume and their edges. It is not idempotent, so a fit that goes on from another begins a fraction of a mm from where that ended.

## The outcome
The true model then does what the coarse one can't: on fresh hearts, ten iterations end at 0.7 to 8.3 ms. [Performance](../docs/performance.md#sites-from-an-ecg) has those figures, and the public ECG's.

With earlier settings, the public ECG's good searches had maps up to 16 ms apart. With the last ones, those within the margin lie within 2.6 ms, so the note understates the doubt where the model is wrong. The probes take sites as settled, so such a fit has no trust at all, and its samples begin from the other searches' sites.

**Left.** The true model tells wrong answers apart far better: one ended at 22% where right ones reach 3 to 6%. A forward run of each rival, or a correction of the coarse signals by one, should cure the remaining misses. The probes for the trust still run, and take a tenth of such a fit.

## A gain for each group of leads
The chest leads' further gain is found with the offset and the filter, by the block that holds the signals, so it adds nothing to the gradient. It is a ratio between 1/4 and 4. Two free gains could invert or mute a group.
