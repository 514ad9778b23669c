# The core of the band, for the reverse pass

## The problem
The forward pass, the recomputation and the reverse pass all computed the same tiles. On the ventricles they took about 1, 1.25 and 3 parts of the kernel's time. The aim was 1.5 times fewer weighted cell-steps. **That was missed.**
All figures are a model's. Shares are counts.

## Where the width goes
We moved one edge of the reverse pass at a time, and compared its gradient with that of the whole band. The figures are the reverse pass's cells over the forward pass's.

| job | forward share | ahead: own voltage over 1e-11 | error | behind: a wait of 12 e-folds | error |
|---|---|---|---|---|---|
| a slab at 0.125 mm, near a fit | 0.613 | 0.82 | 1e-13 | 0.81 | 2e-12 |
| ventricles at 0.5 mm, near a fit | 0.325 | 0.77 | 1e-13 | 0.75 | 7e-14 |
| the Larchmont slab, far from a fit | 0.331 | 0.87 | 2e-13 | 0.95 | 4e-13 |

Both columns also have the rule that a tile leaves behind 24 screening lengths, so the two gains do not add. A floor of 1e-9 gains only 0.05 more, and errs by 4e-11.

We had hoped that the adjoint is exactly zero in much of the band. It is not: ahead of the front it falls only as the voltage to the power of 0.26. And **far from a fit the band is already near what 1e-12 allows.**
Its gradient's error is the adjoint's loss at the edges, and not the forward pass's drift, so a narrower reverse pass has that error too. Only the room for equal bits, the four cells by which a tile wakes early, and the wait for stalls can go.

## The design
The *core* is a second mask, which the first sweep decides and tells to the neighbours with the first. The tape, the reverse pass, its messages and its saves take only the core. A lean block must replay its steps in the whole band, so it reverses the same lines with fewer lanes, and gains nothing. The reference has the same core.

The reverse pass is linear, so what it loses can be measured: the adjoint of a tile as it enters or leaves, times what the voltage there gains if the front comes sooner. The sum of that was within a factor of two of the first errors ahead.
Three guesses were wrong.

- **One sum is not enough.** Behind the front the error lay in a few cells, at 30 times its mean. So the largest term is measured too.
- **In a scar** the error is larger by the contrast, while the largest entry may lie elsewhere. With small margins one seed came to 0.9 of its bound. The estimate and the edges now allow for the contrast.
- **A conductivity that hardly matters** has about the other's relative error, and not its absolute one. The first estimate was up to a million times too high there.

The measured leak also replaces most of the far edges' estimate of the adjoint's drift. That estimate took the RMS residual, and so sent gradients back whose residuals had a mean near 0. It may be why one full-size Larchmont job in six ran twice; we could not run that size.

## What it gains
| reverse over forward cells | | kernel's time, by the weights above |
|---|---|---|
| ventricles at 0.25 mm, near a fit | 0.72 | 1.19 times less |
| the same, far from a fit | 0.84 | 1.10 |
| `bench larchmont --shape 256 256 64` | 0.92 | 1.05 |

These are the seconds of `bench/versus_build.py` on 32 threads of an EPYC guest, at bcf38faf and 9ecfd13c in turns. The host was busy in all of the former's runs, and in the latter's first, so the best runs compare most fairly.

| job | before | with the core | best over best |
|---|---|---|---|
| ventricles near a fit | 31.8, 31.3, 39.5 | 36.2, 26.2, 26.1 | 1.20 |
| ventricles far from a fit | 29.6, 33.6, 34.0 | 27.0, 25.7, 27.8 | 1.15 |
| that slab | 12.7, 12.1, 15.5 | 16.0, 12.4, 11.9 | 1.01: within the spread |

## Seeds
The generators of `tests/band` make hard jobs. Each ran with the core, without it and densely.

| edges and margins | new seeds | with a core | worst result, of its bound | largest error of the core over its estimate | ran again for the leak alone |
|---|---|---|---|---|---|
| the first | 194 | 132 | 0.9 | 5.6 | 16 |
| a leak of 1.2e-14, and margins of 10 and 3 | 492 | 341 | 0.12 | 0.49 | 24 |
| 8 times more room near a fit, and more for each beat | 100 | 61 | 0.07 | **4.7** | 1 |

One more ratio of the last row was 8, but that error was 3e-14, in a gradient whose terms cancel, and probably rounding. Many of those 24 had residuals or beats that cancel, as an optimiser leaves them. So the core is wider until a beat is found to be far from a fit.
The 4.7 is a front that nearly fails at a strand's end, and is still on time. Its estimate was 100 times the bound, so it ran again, but a milder one might have passed. With a mask, the largest term behind now counts 15 times more. The second reader's seeds below are that constant's only new ones.

**The same seed passed the check of equal bits, and had other bits.** No crossing seemed late. Its result was at 0.04 of its bound. It was the only one of 557 that passed.
A second reader found why. One cell had other bits: the first beyond the strand, which waited for 12 ms and crossed in the run's last period. Those crossings did not count, since only a save would have noted them.
So a crossing *was* late, and no constant was wrong. The last period now counts, for the risk, the far edges and the horizon alike. The gap was older than the core.

That reader then ran 229 new seeds against their dense runs, with the last constants: strands scaled towards block, curved fibres, far residuals that cancel, a few electrodes, cotangents, and gradients by the fibres, `chi` or `cm` alone. 205 had a core, and 76 the far edges.
The worst of the 186 that needed no rerun was at 0.06 of its bound. No error over 0.03 of the bound was more than 0.18 of the whole estimate. Two first tries were over the bound, and the estimate said so. All 132 that passed the check of equal bits had them, 31 with late crossings.

## A front that turns is no stall
An ordinary slab with curved fibres failed [the check of equal bits](equal-bits.md#the-check), with a risk of 0.016. Some 30,000 of its crossings were late by up to 1.6 ms, and each counted the seven e-folds of a stall.
Its estimate was then at half of the bound, so a fainter noise would have run densely. Those e-folds now grow with the lateness, and are whole from four e-folds of the tail, or about 4 ms. The two fronts that had lost their bits were 5 ms late.

## What was not built
| option | why not |
|---|---|
| no recomputation where the memory holds the tape | It could gain a fifth at most, for 55 GB on the ventricles. But the recomputed hashes are the only check of the forward pass's arithmetic |
| a recomputation in the core alone | its bits would depend on the segments, and so on the memory |
| a core of half tiles | lines stay eight cells long, so about 7% of the reverse pass, on paper |
| edges that pass the adjoint on as the voltage's tail does | two digits at most, or 3 ms of 40, on paper |
| a core for a fit's gradients | their band is already narrow |
