# A fit computes only what it needs

## The problem
Every run of a fit kept twelve digits of a dense run, though its trial steps are judged by gains of a thousandth. The aim was a fit 2.5 times as fast as 0.3.0's, with as true a field. **That is missed.** All figures here are a model's measurements.

## Two tolerances
**`time.tolerance`** is a promise, so it must hold near a fit too. Every error may grow by the tolerance's ratio to the power 0.8: the grain, and the drift of [both edges](band-width.md). The rest is a margin against dense reruns.
The first version, 8fea06f6, let the errors grow as fast as the tolerance, and 31 of its 34 reruns were needless. The adjoint's grain does not follow, since a gradient must match the reference's to 1e-12.
The differences of `verify` keep the declared band, whose jumps are too small to spoil them.

**`fit.tolerance`** promises nothing, since the result comes from a run of its own. So its band can be far narrower: at 1e-6 the floor is 2e-6, and a tile freezes 5 ms behind the front.
8fea06f6 had used one rule for both, and gained only 1.03 to 1.26 times on small fits. Trial steps also freeze tissue whose plateau would end within the run, unless it is paced again.

At 1e-4 the fields were as true, but the history's misfit was off by 1.5e-5. So fits with a coarse grid take 1e-5.

## What else was tried
| change | result | |
|---|---|---|
| trial steps at 1e-6, and one more run for the result | 13.2e9 cell-steps for 18.1e9, on 192 x 192 x 64 cells; the field's errors agree to six digits | taken |
| 45 coarse iterations in later passes, for 15 | 4 runs for 5, 3 for 5, and 3 for 3, with about as many coarse gradients | taken where a coarse cell has 16 or more |
| the same in the first pass | 10 to 35% more coarse gradients in two of three fits, and no fewer runs | lost |
| ending on any pass that the coarse grid had foreseen, as before | with the longer passes, two slabs ended 4 to 5% further from the truth | a last pass must now gain under a tenth |
| the pass that seems the last takes the job's tolerance at once | saves one trial run where it guesses right | taken. It ignores the limit on iterations, so that a stopped fit has the bits of a shorter one |
| the sharpening filter on the coarse descent | 51 coarse gradients for 54, to the same loss; on paper its blurs would double a step's exchanges | lost |
| other shares of the diagonal, 0.4 and 1.1 | no fewer gradients in all | lost |
| rounding the coarse grid's voltage and adjoint, and a floor 30 times as high | a whole fit's ghosts on four nodes fell from 801 to 500 MB, for the same field | taken |
| looking inwards once for each rim; a median without branches | those had 5.8% and about 1.4% of a profile; not timed apart | taken |

## The result
`adhex bench larchmont --kind fit --shape 192 192 64`, on one thread, with both builds side by side on a busy machine. The new one is 151e7581, which has a leaner kernel too. The errors are those left in `sigma_l` and `sigma_t`.

| seed | processor seconds of 0.3.0; now | cell-steps in 1e9 | errors of 0.3.0 | errors now |
|---|---|---|---|---|
| 21 | 73.1; 53.6 | 18.5; 11.8 | 0.764, 0.536 | 0.746, 0.533 |
| 22 | 69.9; 50.4 | 18.3; 11.6 | 0.757, 0.680 | 0.749, 0.673 |
| 23 | 68.3; 50.1 | 18.4; 11.7 | 0.640, 0.527 | 0.635, 0.521 |

That is **1.37 times.** The benchmark's recording and the result's run both keep twelve digits, and are now over half of the cell-steps. Without the recording, the cell-steps fell 1.8 times.

| case of `bench/fit_coarse.py`, one run each, with trial steps at 1e-4 | cell-steps of 0.3.0 over ours | processor time, likewise | loss of 0.3.0; now |
|---|---|---|---|
| `map` 13, with a scar and exact gradients | 5.0 | 2.3 | 0.02856; 0.02856 |
| `map` 12 | 1.5 | 1.1 | 0.02000; 0.02000 |
| `electrodes` 13 | 1.7 | 1.2 | 0.33554; 0.33548 |
| `slab` 11 | 1.2 | 1.1 | 0.02043; 0.02042 |
| `slab-two-fields` 12 | 1.5 | 1.1 | 0.02073; 0.02074 |

The fit of `examples/ventricles.py` took 5.2e10 cell-steps, where [an earlier run](coarse-fits.md#the-ventricles) took 7.0e10, and left the same error of 0.19. No fit was timed on a cluster.

## What is left
- **The coarse grid.** We had taken the job's own runs for the larger part. In the ventricles the coarse gradients are about four fifths of the cell-steps, and on a cluster their rounds wait for the network.
  Fewer of them need a preconditioner that knows the front's direction. A coarse grid of a million cells would, on paper, be faster on one machine than on sixteen.
- **Work outside the kernel** is over half of a slab's fit, and no function has over 2% of it. Screening runs twice in each run, to catch a flipped bit.
