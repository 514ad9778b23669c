# A plain adjoint first, and a wide one only where the terms cancel

## The problem
0.3.0 gave stencil models [an adjoint of two doubles](bugs/numerics-6.md), since a few gradients missed the reference by up to 2e-9. Every acoustic gradient then took up to 2.8 times as long.
The aim was 0.2.0's speed, and still 1e-12 where the terms cancel.

## The options
| option | verdict |
|---|---|
| cheaper wide sums, with 6 or 3 operations a tap for 11 | An earlier trial gained a tenth and a sixth, and the second was 4e-10 off on a ring |
| decide from the cotangent's spectrum, before the reverse pass | Not built. In the trials below, the cotangent's slowness missed the worst errors |
| one size for a block: its largest adjoint times its largest slope | Not built. By estimate it is 50 times too high for a point source and receiver |
| **a plain pass that measures each cell's terms, and a wide rerun** | Chosen |

The measure uses the arrays of the rounding errors, which a plain pass leaves free, so saves and parities cover it with no new code. It is taken at every seventh step.

## The estimate
`tests/models/cancelling_jobs.py` makes rods, sheets and solids with nine kinds of cotangent. A model ran each with both adjoints. An error is the worse of the two norms, and T is the terms' size over the gradient's.
These are 1,072 gradients, of which 154 were over 1e-12 off when plain.

| estimate, in last bits | the median error over it | the largest |
|---|---|---|
| T sqrt(steps) | 0.05 | 36 |
| T times the cotangent's slowness | 0.07 | 506 |
| T times the slowness of each cell's own adjoint | 0.35 | 251 |
| **that times sqrt(steps)** | 0.009 | 2.3 |

Our first guess was that cancellation in the sum over the steps is the whole story. It is not: in a slow adjoint the stencil's own taps cancel, and one sheet was 3e-12 off with a T of 13.
So a cell's terms are multiplied by how much larger its taps' products are than their sum.

The margin is 6. In 782 gradients of new seeds, the worst error was 0.28 of the estimate, and the worst that would not have been rerun was 1.5e-13.
Two thirds of these jobs are rerun, though only a seventh need it; they are made to be hard. The five jobs of `bench/acoustic_vs_devito.py` that we tried, with white noise for recordings, have sizes of 12 to 21 and run once.
At that size a run of over 8,800 steps would be rerun, so it is wide from the start.

The test is a calibration, and no proof. So plug-ins, `verify` and gradients by an initial state stay wide. Fits are always plain.

## What the samples missed
A model that had written none of this ran 258 jobs of its own against the reference. Three passed 1e-12 with no rerun, and a third kind was then built by hand.

| what cancelled | off by | now |
|---|---|---|
| a wavelet of five steps, 1, -4, 6, -4, 1, between two samples | 1.6e-8 | the terms are also sampled wherever a stimulus bends sharply |
| such a cotangent | over 1e-12 | a receiver's adjoint is noted at every step |
| two receivers 0.02 of a cell apart or less, with opposite pulls | 1.6e-12 | receivers within a third of a cell make the adjoint wide from the start |

The worst of 174 new seeds was then 4e-14 off.

## What it gains
Thousands of samples of processor time, the system's included. The three programs ran at once on one core of a busy Zen 5, once each.

| cells, steps | 0.2.0 | 0.3.0 | now |
|---|---|---|---|
| 80^3, 200 | 1.68 | 2.48 | 1.52 |
| 70 x 120 x 110, 500 | 5.58 | 9.47 | 5.77 |
| 1000 x 600, 400 | 2.70 | 3.43 | 2.74 |
| 80^3, 1,000 | 6.05 | 9.67 | 5.71 |

Without the system's time, it takes 0 to 9% longer than 0.2.0. Most of that is the forward pass's parities.

## Beats that cancel
Two beats that cancel to under 1e-4 missed the reference by 1.4e-12 to 2.4e-12, even with a wide adjoint: each beat's gradient was rounded to a double before they were added.
We had filed that with the cardiac gradients that no doubles can mend, which was wrong. A wave's forward pass has the reference's bits, so only the sum was at fault.

A wide pass of several beats now keeps each gradient's remainder through the last fold, the ghosts' scatter-add, the teams' hand-in and the saves between beats. Three beats that leave 1e-9 then hold the bound.
It costs one register for each gradient. Fits, plain passes and single beats have none.

## What is left
- A rerun repeats the forward pass too.
