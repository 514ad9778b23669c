# The band measures what it loses

## The problem
Every round of tests found gradients over their bound, and each added a margin to an estimate. In release 0.6.0 a tester found [eight more](bugs/exact-1.md). Four came from two shortcuts: [the far edges](band-width.md) and [the core](band-core.md).
All figures are a model's. Shares and cell-steps are counts.

## What went, and what came
| part | guard before | now |
|---|---|---|
| the far edges, and the wait of a looser tolerance | laws for a plane front, from the tissue's constants | removed. 93c8792e has them |
| the core | a measured leak, scaled by rules for gaps, scars and faint arrays | removed, likewise |
| [equal bits](equal-bits.md) | deadlines from the front's tail | those, a count of the short waves' fall, and no claim after a long wait |
| the band's back edge | none, in the reverse pass | its leak is measured in each gradient |
| the front edge, with signals | none | likewise |

**The leak.** By reciprocity, the adjoint of a tile as it freezes tells how well the loss is screened from it, along every way and for every wave. The forward pass notes the spread of that tile's voltages, which is the change that it leaves.
Their product is an error of the times. A time's slopes divide by the rise within one step, so the gradient's error is that over a step. It is compared with each array's own size.

**The short waves.** Take a wave that changes sign along the fibres, which diffusion damps at the rate `s`. With Gauss's elements it falls across the fibres by `k` e-folds in a cell, where the plateau damps at the rate `r`:

| the wave | cosh k | at the least |
|---|---|---|
| stands still | `2 + 3 r / s`, or more with a small ratio | 1.32 e-folds, however coarse the cell |
| changes sign with each step | `3 (2 / dt - r) / s - 2` | 0, at the step's limit |

A smooth tail falls by 2 or more on coarse cells, which is why it was no yardstick. Each tile takes the lesser of both from its own cells, and the sum is relaxed from tile to tile, like the screening lengths.
It is a formula, as any premise of equal bits must be. It is asked for 8 e-folds less than the smooth waves, since a frozen tile leaves about a thousandth of the height in them. That was a guess, which the search then did not break.

| option | why not |
|---|---|
| a longer wait, from the tissue's extremes | it takes a front's pace on trust, and one odd cell would widen the whole band |
| a cap on each tile's screening lengths | a scar's tiles would count half as much as they need to |
| the leak in place of that count | a forward job has no adjoint |

## Differences that do not die out
The tester's search is now `tests/band/climbing.py`. With the parts above it found one false claim of equal bits: one time's last bit, at a ratio of 24 on fine cells. That job's leak was 3e-10 of its bound, so no wave had carried it.
[The argument for equal bits](equal-bits.md#rounding-alike) has each rounding keep a difference with a chance in proportion to its size. So one flip leaves as many as the sum of the magnitudes of four steps' weights.
Strong fibres make some of Gauss's weights negative, and with a short step that sum passes 1. Flips then breed, and spread faster than a front across the fibres. This is an explanation that fits, and we did not watch it happen.

| tissue | that sum | bits |
|---|---|---|
| the ventricles at 0.25 mm | about 1.00 | kept |
| the job that the search found | about 1.12 | lost |

Each tile now has that sum, and from 1.05 on the beat claims no equal bits. **That limit is a choice between these two rows.** Our first was 1, and it sent the ventricles near a fit to a dense run, for 3.6 dense passes.

## The search
Each climb compares 25 to 50 jobs with their dense runs, half of them forward jobs. So the jobs are far from independent. The aim was 20,000 on the final rule, and **that was missed.**

| the rule | jobs | climbs | the worst result, of its bound | climbs with a false claim |
|---|---|---|---|---|
| release 0.6.0 | 1,932 | 52 | 0.54 | not asked; 5 had other times |
| without the sum of flips | 5,903 | 176 | 0.04 | 1 |
| with a limit of 1 | 3,138 | 103 | under 0.03 | 0 |
| **with 1.05** | 7,230 | 235 | under 0.03 | 0 |

It has no ten Tusscher cells and no fits, and its grids are at most three cells deep.

## What it costs
A pass is the cell-steps of one dense forward pass. No job below ran twice, and none was timed on a quiet machine.

| gradient | 0.6.0: forward share, passes | now | times as many |
|---|---|---|---|
| the ventricles at 0.25 mm, far from a fit | 0.189, 0.527 | 0.216, 0.644 | 1.22 |
| the same, near a fit | 0.213, and about 0.58 by [the core's share](band-core.md#what-it-gains) | 0.216, 0.644 | about 1.11 |
| `bench larchmont --shape 256 256 64` | 0.340, 0.989 | 0.466, 1.393 | 1.41 |

The slab pays more than the 1.2 that we expected, since both shortcuts had gained there. Its plan for 512 x 512 x 256 cells needs six small machines to recompute once, for five. A fit's trial steps keep their band.
