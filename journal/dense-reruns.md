# When a gradient is run again densely

## The problem
Near a fit, where optimisers spend their time, 0.3.0 ran every gradient twice and took 2.7 times as long, even with 1 ms of noise. Its test ([numerics-5](bugs/numerics-5.md)) took every
time to be off by its last bit, all in one direction. On a slab of 1.5 million cells with 0.3 ms of noise that gave 110 times the bound, where the error was 0.38 of it. The bound had to stay as it was.

All figures here are a model's measurements, with a build whose reruns were switched off. An error is a gradient's against the dense run, in the worse of the two norms.

## Where the error comes from
We compared the two runs' times on five slabs of about a million cells. In the first 10 ms, 3 to 5% already differ by their last bit, so the runs round differently almost from the start. The mean difference
at 80 ms was +4.5, -5.4, +9.1, -5.7 and +0.7, in 1e-17 ms. It has no fixed sign, so it is not what the band cuts. It is a random walk, a hundred times smaller than a time's last bit.

Each step of a cell's upstroke changes the time that the front takes to pass it by about a last bit. Call that time, shared among the front's cells and weighted by the part of the loss that lies beyond, the cell's **delay**.
The weighted mean of the times is then off by

    lead = 2^-53 sqrt(steps of an upstroke * sum of the squared delays)

A histogram of the activation times gives the delays: a bin of `n` cells and width `w` has `w / n` for each. The measured means were at most 1.5 leads, on strips, sheets, slabs and all three models. One job with a few electrodes had 6.9, from a single last bit, which has a term of its own.

The lead is a smooth residual, and its gradient is the error. Half the delays are that gradient's shape, so their sum and their largest are compared with the gradient's own. The error does not depend on the residual. The gradient does,
which is why most of the test must wait for the reverse pass.

## What the histogram misses
| case | what is done |
|---|---|
| a front much wider than the voltage diffuses, or many sites | a lead averages over one path's cells at most, which follow from the mean conductivities |
| a narrow passage while the front is wide elsewhere | the gradient's own concentration, its squared 1-norm over its squared 2-norm, caps the cells too |
| a few electrodes | each time's last bit counts, at random; of many, a quarter |
| a front that nearly fails in a scar | if the gradient peaks in a scar, one point may be off by a delay of four whole maps |
| one conductivity has a fifth of the delays | its part of the gradient stands for that, but at least a sixth. Without it, the slabs' `sigma_l` needed a rerun. With one conductivity alone the part was unknown, and counted as 1, until [both were gauged](needless-reruns.md) |
| a plane front in even tissue | its cells all round alike, so nothing averages. Cells whose neighbours have the same time count as many as the grid is wide |
| several beats | their errors are independent, unless they are paced alike |

**We nearly missed the plane front.** All the jobs of the calibration had a point source or an uneven field. It came to mind only when a test's two mirrored cells had the same time. Plane fronts then seemed harmless, with errors of 5e-16,
since a cable's two runs keep equal bits. Once sleeping jobs rounded their voltage, four bars of 20 x 12 cells were off by 1.3 to 2.4 times the estimate. They are now at most 0.22 of it, and run densely after their forward pass.
Sheets pay for that needlessly: their errors stayed under 0.09 of the old estimate.

**The old test was too low for cotangents.** With white or alternating ones, random hearts were off by up to 4.9 times its estimate. None of them passed the bound without a rerun, but one could have. Each time's slopes are off at random by many last bits,
so that error is the gradient of a noise. It was at most 24 last bits in the calibration, and we allow 96. For a large noisy cotangent that is less than the old estimate.

## Calibration
About 800 jobs: random hearts, plain strips, sheets and bars, wide fronts, 150 slabs at 0.125 mm, and the real ventricles at 0.5 mm.

| estimate | largest error over the estimate | of the bound, on five large slabs at 0.3 ms |
|---|---|---|
| 0.3.0's | 0.29 | 110 and 120 on the first two |
| a last bit of the latest time, over the residual | 11 | blind to a gradient that is small by chance |
| the gradient's concentration alone | 39, with electrodes | |
| the histogram's largest delay alone | 930, with electrodes; 12 without | |
| **all terms, with margins of 4.5 on the sum and 2.5 on the peak** | **0.52** | **0.41, 0.52, 0.69, 0.83, 0.99** |

The five slabs' errors were 0.11, 0.03, 0.15, 0.12 and 0.38 of the bound. So at 0.3 ms and 100 ms no sound test can pass every job: the error is a random number whose spread is a fifth of the bound, and more when the noise happens to cancel near the site.

## New seeds
With the voltage rounded, 231 new seeds of `tests/band/test_near_fits.py` gave 228 jobs that slept. Of these 108 were rerun, 13 of them early, and 18 were over the bound. The seeds are made to be hard, and 0.3.0's test was not run on them.

**One job passed its bound without a rerun, by 2.2 times** (seed 5236, now a test). Its front crawled through a scar, where one time was off by 3e-13 ms. The bound is on the plain gradient, which peaks in the scar, while the estimate weighed
each entry by its conductivity and so looked elsewhere. Reading that cell's delay off the gradient's peak failed twice, with estimates of 0.12 and 0.5. Such jobs now get the worst delay. Four more jobs were off by 1.2 to 1.7 times their estimates:
one was rerun, one is now, and for two with errors near 1e-14 the slopes' margin was doubled. The final constants have had no run of new seeds of their own.

| 0.3 ms of noise, 100 ms, before that mending | estimates, of the bound | the first one's error |
|---|---|---|
| the real ventricles at 0.5 mm, five noises | 0.69, 0.69, 0.68, 0.84, 0.77 | 0.10 |
| a slab of 256 x 128 x 128 cells, paced at a corner, three noises | 0.76, **3.2**, 0.77 | 0.06 |

## Hidden paths
A model that wrote none of this tried to break it, with reruns switched off and the estimate printed. The table above, of the ventricles, is from before this.

| jobs | slept | rerun | of those, needlessly | past the bound with no rerun | the worst with none, of the bound |
|---|---|---|---|---|---|
| `test_near_fits.py`, seeds 8000 to 8500 | 492 | 239 | 183 | 0 | 0.15 |
| oblique, layered and mirrored fronts, sources, `chi`, shields, weights of 1e4 | 100 | 59 | 52 | 0 | 0.04 |
| a scar in one lane, beside a wide front; crawling fronts | 1,311 | 639 | 468 | **13** | **300** |
| a gap of two cells that feeds half the tissue, beside a wide front | 734 | 315 | 124 | **53** | **193** |

Random seeds do not find these, since a noise everywhere makes the gradient peak where its error does. They need a part with little residual, as recordings that are made from the model have, or as an optimiser may leave. There were three causes.

- **The error peaks in a scar, and the gradient elsewhere.** The guard for scars waited for the gradient to peak there. The error was up to 700 times the estimate.
- **A gap is not in the histogram** while a wide front runs beside it. The gradient's concentration was to show it, but does not if the residuals beyond it cancel.
- **A front that waits at each cell** errs for longer than an upstroke: 1.9 times the estimate for seed 8010.

0.3.0's estimate is about ten times as large on these, and still too small by up to 148 times. With a residual 20 times as large, 0.3.0 itself passed its bound by 3.1 times on one gap.

**The mending** takes 0.3.0's estimate as a floor wherever such a path can hide, with a margin.

| tissue | margin | the largest error, in 0.3.0's estimates |
|---|---|---|
| a mask, or cells over three upstrokes wide; even weights | 16 | 5.5 |
| the same, with uneven weights or electrodes | up to 48 | 23, and one of 64 whose front died at the gap's mouth |
| a diffusivity under a third of the mean | 8 times that contrast, up to 320 | under half the margin |

**It costs much.** The real ventricles at 0.5 mm, with a smooth residual of 2.45 ms, are at 0.65 of their bound by the floor, and at 0.002 without. So they have lost all that this entry had gained near a fit, and are rerun up to 1.6 ms, where 0.3.0 stopped at 0.1.
A dense scar is nearly always rerun. Whole slabs and sheets are as before, and so are fits.

**It is not enough** (numerics-8). The floor compares sums, and the error is one peak, so a wider front beside the gap hides it again. A floor on the peak, from a strand's own lead and delay, needed a margin of 34 for gaps and 2,600 for scars.
That would rerun every gradient with a mask: the ventricles above would be at 17 bounds with no slack. Nothing that the driver knows tells them from the case. Two ways are left: to find narrow and slow passages in the mask and the map, which would also give smooth hearts
their speed back; or the dense forward pass under [What lost](#what-lost), which needs no estimate.

**We took that floor on the peak all the same,** since a wrong answer is worse than a late one. It closes the case, and tests/band passes, but it has had no new seeds. So a gradient of real ventricles now runs twice, where 0.3.0 ran it once.
That was not timed; a rerun cost 2.7 times on slabs. Such a job should at least go dense at once, until one of those two ways is built.

Cotangents were up to 3 times their estimate near block, but never over 0.3 of the bound. Their gradient's test is unchanged.

After the mending, 492 new seeds of the last two kinds ran with their reruns, and 99 had none. The worst gradient of those was at 0.17 of its bound. But one **loss** was at 3.7: a sum of cotangents times the times, which nearly cancelled. Nothing had ever guarded that. Eight last bits of its terms' 2-norm must now be within the bound.

## Following the paths
That floor ran nearly every gradient with a mask twice. It also missed a case: scaling a scar by bisection until its front only just passes gave a gradient that was **4.6e-8** off, with no rerun. One cell had waited for 100 ms.

The floors are gone. Each cell now hands the loss's weight to its earlier neighbours, so the weight that flows through it, times its wait, is its delay, wherever it lies and whatever the residuals are. Two designs lost on paper.
A dense forward pass costs more than the ventricles' whole sleeping gradient. The real adjoint is 0 beyond a part with no residual, which is just where the errors had hidden.

The formula was fitted to 357 jobs, of which 43 were over their bound, from `tests/band/hidden_paths.py` and `near_fits.py`.

| the paths' estimate | largest error over the whole estimate | reruns | for ventricles with 0.3 ms of noise, of the bound |
|---|---|---|---|
| delay = weight x wait, margins of 4 | 940,000 | 135 | 6.8 |
| a long wait grows exponentially | 1.2 | 186 | 10 |
| neighbours that rise together share their rounding | 1.2 | 191 | 3.9 |
| each conductivity has its local part, and a usual wait does not grow | 1.2 | 185 | 0.62 |

The margins were then raised from 4 and 2 to 5 and 3. The 1.2 is a sheet of Aliev-Panfilov's cells, which was rerun.

Cotangents take the same paths, for the error of the slopes. My first version squared their weights, and reran ordinary ones. Even so a long wait often means nothing, so the gradient's own peak limits that term.

| 97 new seeds, with the final constants | jobs | rerun | of those, needlessly | the worst gradient or loss, of its bound |
|---|---|---|---|---|
| gaps and scars | 46 | 20 | 17 | 0.08 |
| the same, brought near block | 7 | 4 | 3 | 0.02 |
| near fits | 44 | 22 | 20 | 0.68 |

One slow lane was off by 1.3 times its estimate, and was rerun. So the margin is thin for fronts that crawl.

The ventricles at 0.5 mm with a scar of 0.15 and a residual of 2.2 ms run once. In one pair on a busy machine, that took 24.5 s of processor time, and 0.3.0 took 20.4 s; the paths' share was not measured.
With 0.3 ms of noise they still run twice. For another such noise the histogram's estimate was 1.4 bounds, and the error 0.22. The paths know the true delays, and could replace its cruder terms.

Another model then found two holes, at a weak stimulus and in runs that stay awake: see [numerics-9](bugs/numerics-9.md).

Of 54 new seeds after that, two failed: near fits 9119 and 9124. Both had been rerun, and their maps had the dense job's bits. But a rerun's gradient has other last bits than that of `dense = true`, and these jobs' two beats cancel.
They were off by 1.2 bounds, and by 0.4% of a gradient of 1e-16. 0.3.0 has the same differences.
The two jobs were cut differently: one that may sleep has its blocks cut on the tiles, and its round lowered to a divisor of 8, while `dense = true` had even cuts. Both set the order of the adjoint's sums.
With one block and rounds of 4 the digests were equal. A dense job is now cut like its sleeping twin. The other way round would have had a rerun cut and upload its inputs anew.

The Larchmont run follows no paths, since it has no mask, scar or coarse cell. In a profile of 128 x 128 x 64 cells they had no sample, and the histogram had 0.3% of them.
No footprint has a term for the paths, which are dropped before the reverse pass. A masked gradient of 786,000 cells keeps to its least memory, as tests/promises/test_footprint.py measures that.

## Why the ventricles still run twice
We printed each term for the ventricles at 0.5 mm with 0.3 ms of noise, for two noises. The errors were 0.07 to 0.14 of the bound, and the estimates 2.2 to 3.6.

| term | size |
|---|---|
| the mean time's real error | 8.0e-17 ms |
| its lead by the histogram; by the paths; for one path of a wide front, which is what counts | 8.4e-17; 1.0e-16; 2.4e-16 |
| the factor for cells that linger at the stimulus's edge, though it is an ordinary one | 3.2 |
| the paths' own estimate, of the bound | 0.5 to 1.1 |

So the paths' lead in place of the wide front's would leave 0.95 to 1.6 bounds. Without the factor too, the paths' own estimate would still rerun one of the two. Each of these three terms was added for a job that had passed its bound.
We changed none. The dense forward pass under [What lost](#what-lost) is still the only sound way that we see.

## A narrower band
A floor of 1e-12 and 20 lengths computed 0.521 of a slab of a million cells, for 0.577. That was not taken, since the estimate had no term for a bias. [The bias has since been measured](band-width.md), and the band follows it.

## Deciding early
After the forward pass, the histogram also gives the gradient that a white noise of this size would have, and the part of the residuals that adds up along the front's way. If the error is over 1.5 bounds of the larger, the beat runs densely at once.
That costs about 1.95 sleeping gradients, against 2.7 or 1, so it pays where a rerun is more likely than not. The loss is guarded there too: 8 leads must be within its bound. This replaces the rule of 1,200 residuals to the run's length.

A residual that an optimiser has rid of its long waves looks like any noise in the histogram. Such a job still wastes its reverse pass.

## What lost
None of these was built.

- **A wider band as the remedy.** The error is not what the band cuts, so only equal bits would end it, and a job that rounds its voltage never has those. [A floor 1,000 times lower changed nothing](sleeping-tiles.md).
- **A dense forward pass alone,** whose times would correct the residuals of a sleeping reverse pass. It would cost about 1.5 in place of 1.95, and needs no estimate of the lead. It is the best lead that is left, but needs a second map in every save.
- **A second reverse pass with an even residual,** which gives the delays exactly. It costs about as much as the rerun that it would avoid.

## New seeds for 0.4.0
A model ran 500 new seeds against their dense runs: 200 near fits, 150 steady fronts, 100 hidden paths and 50 hearts. One blew up in its dense run, as it does in 0.3.0.
The worst result of the others was at **0.14 of its bound.** They are made to be hard, and 296 were rerun. Three of those reruns are owed to the term for [slow crossings](bugs/band-grazes.md), and were needless.

We left the reruns near a fit and at the kinks as they are, and listed them as numerics-10. A crossing that does change its step moves a large gradient by far more than 1e-12, so only a band that measures its own drift could shorten that reach.
