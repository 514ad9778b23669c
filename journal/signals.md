# ECGs and electrograms

## The problem
A signal is `z' K v` for each electrode and sample. The targets were 10% more time for twelve leads at 1 kHz, 60% for 256 electrodes, and 64 bytes a cell. Storing `z` or `K z` takes 2 KiB a cell for 256 electrodes, so `z` must be computed again and again.

## The kernel
| question | chosen | instead of |
|---|---|---|
| where `K v` comes from | the diffusion's own kernel, run once more on a copy of a slice's carries, with rates of 1 | a second output of every cell model's loop, which jobs without signals would pay for |
| the transpose | a pass of the diffusion alone over `y = sum z seed`, in a wavefront of its own. It gives the voltage's seed and the direct term | adding `y` to the adjoint before the step, as the reference does. The kernel works in place, and the reaction must see the adjoint without `y`. Adding two passes' carries would make bits depend on the strips |
| `1 / sqrt` | a guess from the exponent, a cubic and a parabola: 13 operations, within 2^-52 | the processor's root and division, which are slow, or its estimates, whose bits differ by maker. Neither was timed |
| distant electrodes | the field's least value on the grid is taken off, since `K` is blind to it | the plain field, whose rounding grows with the distance over the spacing. With electrodes up to 5,000 cells away, signals and gradients are 2e-14 from the reference |
| samples that wait for their batch | they stand in the list as zeros, and are filled in before a save | appending them late, which would make a saved chunk depend on when the saves fell |

`bench/signals_cost.py --shape 128 64 64` runs the three jobs together on one core of a busy machine. These are the added shares of processor time, in every run.

| | twelve leads | 256 electrodes | bytes a cell |
|---|---|---|---|
| AVX-512 | 4.3, 11.5, 10.1, 3.6, 2.6, 5.1% | 12, 33, 23, 11, 8, 20% | 42 to 50 |
| the last three of those, without the system's time | 3.6, 4.6, 3.4% | 11, 15, 13% | |
| AVX2 | 6.0, 3.2, 3.3% | 16, 12, 12% | 41 to 50 |
| AVX-512, in eight blocks | 2.8% | 10% | 48, 61 |
| AVX-512, one sample at a time | 5.9% | 46% | 2 to 7 |

So letting six samples share each field gains little for twelve leads, and about three times for 256 electrodes. The system's time is mostly the first touch of pages, which varies much on this guest.
On a busy machine the plain gradient waits for memory, so the shares will be higher on a quiet one. Each block also keeps about 100 bytes for each electrode and sample, which passes 64 bytes a cell in small blocks.

## No tile sleeps
Tissue ahead of the front could sleep, since `K v` is 0 there. But the estimate that holds a gradient to 1e-12 of its dense run knows only losses on times, and an electrogram magnifies an error in a time by the time over the upstroke's length.
The kernel's side is written for an awake set that only grows, but has never run with one.

## Fits
`bench/fit_signals.py`, with 5% noise. On a sheet the guess is 30% off, and a fit holds at a Dice of 0.8.

| fit | seeds | hold | Dice | share of the guess's error left |
|---|---|---|---|---|
| unipolar, and bipolar, with pinned sites | 0 to 9 | 10, 10 | 0.97 to 0.99 | 0.11 to 0.16 |
| bipolar, with sites as free as in a fit to times | 100 to 108 | 9 of 9 | 0.82 to 0.98 | 0.15 to 0.86; over 0.7 in six |
| bipolar, with **sites kept within the grid** | 100 to 109 | 10 | 0.95 to 0.98 | 0.11 to 0.18 |
| also with a site's unit from the recording's time scale | 100 to 109 | 10 | 0.95 to 0.98 | 0.11 to 0.17 |
| **as chosen**, unipolar and bipolar | 200 to 209 | 10, 10 | 0.95 to 1.00 | 0.11 to 0.18 |
| bipolar, without the stages of smoothing | 200 to 209 | 8 | 0.00 and 0.55 in two | one ended with a gain of -0.3 |

Free sites left the sheet by 2 to 3 mm and stayed there, since a front that enters from outside is late at no cost. I guessed that their first steps were too long, and built the unit from the recording (9712f7e3) along with the bound.
The bound alone did all of it, so the unit is a constant again. It is 16 times that of a fit to times, from the width of the first stage. No other constant was tried.

In the real ventricles at 1 mm, with twelve leads and a site 15 mm off, seeds 100 to 109 ended 1.4, 0.2, 0.1, 3.7, 0.1, 0.4, 0.2, 0.2, 0.3 and 0.5 mm from the truth, after 53 to 59 gradients. The conductivities were fitted too, but began at the truth.
From 0.7 and 1.3 of the true conductivities, seeds 110 and 111 ended 5.8 and 13.6 mm off. The first had a gain of 1.55, and a residual as low as the noise.

The first shifts of a whole field took their curvature from the gradient's norm, which is far too stiff for so uneven a slope. With a curvature from the signals' stretch, those two ended 2.4 and 5.2 mm off, and seed 103 at 3.7 mm again.
The sheets' Dice ranges stayed the same. A heart of half the size, from 0.7, was mixed: 1.8, 0.1, 4.6 and 1.0 mm became 0.7, 0.1, 6.4 and 1.3. The other nine seeds of the ventricles were not run again.

The regulariser's weight is that of [fits to traces](trace-weight.md), and was not tuned. Trust comes from probes, as for waves, with all tissue counting as near. Its median is 1 under the electrograms and 0 in the ventricles under twelve leads. It has not been calibrated on signals, nor have error bars.
