# Figures of fits and of accuracy before 0.6.0

These stood in the manual until it kept only the present release's figures. They are of 0.4.0 unless they say otherwise. The *busy* machine was a 32-core guest under heavy other load.

## How true a fit is

`bench/fit_truth.py CASE --seed 7000` draws sheets with 0.05 to 1 ms of noise, an unknown clock and up to 4% of late annotations; every second one has a scar. A field *holds* if its scar
has a Dice overlap of 0.8, or if 98% of uniform tissue is within 15% of the truth. No default was tuned on these seeds.

| case | the truth | fits | hold | "Converged" | wrong, yet "Converged" |
|---|---|---|---|---|---|
| `varied` | the fit's own model | 30 | 30 | 27 | 0 |
| `late-clumps` | also clumps of late points | 10 | 10 | 9 | 0 |
| `finer-grid` | half the spacing; judged beside a level that is 3% high | 10 | 10 | 9 | 0 |
| `other-cell` | Aliev-Panfilov cells; likewise, 14% low | 10 | 10 | 9 | 0 |
| `correlated` | noise smoothed over 1 mm | 10 | 7 | 4 | 0 |
| `correlated-widely` | over 3 mm | 10 | 7 | 1 | 0 |

With [fitted sites](../docs/fitting.md#pacing-sites), on ten seeds each:

| case | the fit is told | hold | mean miss of the worst site, mm | gradients |
|---|---|---|---|---|
| `wrong-site` | a site that is 3 mm off | 10 | 0.06 | 29 |
| `no-site`, `several-sites` | none of one, or of two or three | 10, 10 | 0.05, 0.08 | 26, 36 |
| `site-outside` | none; it lies up to 6 mm beyond an edge or two | 10 | 0.6 | 46 |

On real maps, interpolation predicts held-out patches better than a fit does, and the verdict reports a pattern. With 0.3.0, the RMS errors with the site pinned, with sites found (`--beat '{"stimulus": []}'`) and for SciPy's
`RBFInterpolator` were 0.31, 0.30 and 0.23 ms on the `optical` map (6 draws from seed 0), and 4.0, 4.1 and 2.8 ms on the `atrium` (2 draws).

## Error bars

`bench/fit_trust.py bars --seed 7000 --count 24` plants smooth fields, scars, both or neither in sheets, with 0.1 to 1 ms of noise. The 90% interval held the truth in 0.91 of the cells, and in 0.86 of those of smooth fields. The middle 80% of the fits ranged from 0.80 to 0.97.

## ECGs and electrograms

These are from `bench/fit_signals.py`, with 5% noise and one beat. The truth is the fit's own model.

| recording | the first guess | outcome in ten seeds |
|---|---|---|
| 64 `unipolar` electrograms over a sheet, from seed 400 | conductivities 30% off | a scar's Dice is 0.94 to 1.00 |
| 56 `bipolar` pairs of those | the same | 0.95 to 0.99 |
| twelve leads of real ventricles (`site`), from seed 400 | a site 15 mm off, and the true conductivities | eight sites within 0.6 mm; the others 6.3 and 7.7 mm off |

Twelve leads settle no conductivity of a cell, and their trust says so. The two wrong sites left as small a residual as the right ones.

On the busy machine, `bench/signals_cost.py --shape 128 64 64` found that twelve leads at 1 kHz add 4, 12 and 6% to a dense gradient's processor time in three runs. 256 electrodes add 9, 23 and 10%, and about 17% more since their sums are kept in two doubles. Either adds 46 to 51 bytes a cell.

## Durations and movies

These are from `bench/fit_durations.py`, from seed 400. A default fit seeks a planted field of `tau_close` in a 40 mm sheet, from one beat's durations with 2 ms of noise. Its guess is the true background. The table has the share of the guess's error that is left, in ten seeds.

| planted | from a map | from 200 electrodes |
|---|---|---|
| smooth `hills` of up to 30% | 0.05 to 0.13 | 0.10 to 0.22 |
| a `disc` that differs by 35% | 0.13 to 0.18 | 0.19 to 0.30 |

On one core of the busy machine, `bench/outputs_cost.py` found that durations add 3 to 7% to a dense gradient's processor time, and 50 bytes a cell. A frame every 40 steps adds about 20%, with its download and the report.
A movie of 1,000 frames and 2.3 GB raised the peak memory of three nodes from 45 to 55 MB each.

## What a fit costs

`bench/fit_versus_build.py WORK slab --seed 41 --threads 16` makes a default fit of two fields to a map of 256 x 256 x 64 cells. The releases took turns on an idle 32-core EPYC guest with AVX2.

| release | seconds | processor seconds | peak MiB | share of each field's error that is left |
|---|---|---|---|---|
| 0.3.0 | 62.0, 62.3, 70.9 | 575, 564, 648 | 1,825 | 0.68, 0.53 |
| 0.4.0 | 53.6, 57.4, 55.9 | 357, 383, 364 | 1,802 | 0.68, 0.52 |

Under half of the threads are busy on average.

A fit keeps 13 arrays on disk for each field, and up to 39 for fibres.

In `bench/archive_cost.py`, on a 32-core EPYC with a local disk, [an archive](../docs/archive.md) added 2.3% to the time of four fits of 3,000 to 131,000 cells. Single fits ranged from 4% less to 6% more.
The largest wrote 33 MB in six iterations. No shared file system or distant bucket has been measured.

## Accuracy

These figures are of 0.2.0, and the journal has [more](earlier-runs.md#the-niederer-benchmark). `examples/niederer/converge.py` runs [Niederer's benchmark](../docs/models.md#references). These are the ms at which its far corner activates, commonly quoted as 42.8, with a step of 0.005 ms. The three finest grids extrapolate to 41.9.

| spacing, mm | 0.5 | 0.2 | 0.1 | 0.05 |
|---|---|---|---|---|
| `quadrature = "gauss"` | 141.59 | 63.09 | 49.24 | 44.44 |
| `"nodal"`, as in the example | 126.17 | 54.45 | 44.87 | |
| as published by finsberg/fenicsx-beat | 55.825 | 38.235 | 37.93 | |
| by MatrixFreeOperators.jl, with a step of 0.01 ms | | | 43.8 | |

At its longest step, a front is late by 2.3% with `mitchell-schaeffer`, 0.4% with `aliev-panfilov` and 3.4% with `ten-tusscher` (a 12 mm strip of 0.133 S/m, against a step of 0.002 ms).

Sleeping tiles used at most 0.11 of [their bound](../docs/promises.md#1-the-gradient-is-exact) in 240 random jobs (`tests/band`), and 0.2 on 10.5 million cells (`bench/band_error.py`). At Larchmont's full size, far from a perfect fit, one `verify` found the gradient within 1.9e-15 of the dense run's.
Near a perfect fit, that size has not been measured.
