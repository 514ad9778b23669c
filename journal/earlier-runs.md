# Runs before release 0.2.0

These tables stood in the manual until it was [shortened](short-manual.md). Each is of the code of its day, and other pages of the journal draw on them.
The commit of the first, where it names none, is b1abc1e, on an idle 32-core Zen 3 guest.

## Against dd6227b
python bench/versus_build.py /tmp/work stand-in ventricles --nodes 4 --threads 8 --data DATA_FOLDER --adhex OTHER_BUILD build/bin/adhex
    python bench/versus_build.py /tmp/work small --threads 2 --runs 5 --adhex OTHER_BUILD build/bin/adhex

The other build is dd6227b, which computes every cell. The two took turns, and their maps and gradients agreed to 2e-15 in every run.
All three jobs are gradients. The last column is the ratio of the medians, and then the range over the pairs.

| job | cells, steps | nodes x threads | dd6227b, s | adhex, s | share computed | times as fast |
|---|---|---|---|---|---|---|
| `stand-in`: a small Larchmont run, planar fibres | 384 x 384 x 128, 4,000 | 4 x 8 | 218, 206, 199 | 78.5, 74.3, 74.4 | 0.49 | **2.8** (2.7 to 2.8) |
| `ventricles`: real ones at 0.25 mm | 9.26 million of tissue, 4,000 | 4 x 8 | 100, 104, 102 | 39.7, 39.7, 44.1 | 0.20 | **2.6** (2.3 to 2.6) |
| `small` | 61 x 47 x 23, 1,200 | 1 x 2 | 1.07, 1.03, 0.86, 1.17, 0.90 | 1.05, 0.97, 1.05, 0.94, 1.00 | 0.99 | 1.0 (0.8 to 1.2) |

### Other jobs, on a busy machine

    python bench/versus_build.py /tmp/work slab sheet forward niederer --threads 2 --adhex OTHER_BUILD build/bin/adhex

These are of commit 435157e, on a 32-core Zen 4 guest with AVX-512 under a load of 80 to 180 from other work. The builds took turns, except
on `niederer`, where they ran at the same time. They agreed to 5e-15.

| job | cells, steps | threads | dd6227b, s | adhex, s | share computed | times as fast |
|---|---|---|---|---|---|---|
| `slab`: a gradient, fibres in no plane | 251 x 203 x 77, 4,000 | 4 | 79.6 | 38.9 | 0.48 | 2.0 |
| `sheet`: a gradient | 601 x 433, 8,000 | 2 | 31.1, 29.8, 28.3 | 4.8, 6.0, 6.6 | 0.30 | 4.9 |
| `forward`: planar fibres | 256 x 256 x 64, 4,000 | 2 | 38.0, 47.5 | 18.4, 17.4 | 0.42 | 2.4 |
| `niederer`: ten Tusscher's gradient, planar fibres | 201 x 71 x 31, 10,000 | 2 | 621 | 252 | 0.56 | 2.5 |

Where no tile can sleep, the mask costs little. In seven runs each on one thread, `sleepless` took a median of 14.4 s of user time, and
`sleepless-dense` 14.2 s. Their `seconds` ranged from 14 to 20 and from 14 to 18.

### Everyday jobs

    python bench/everyday_jobs.py /tmp/work OTHER_CLONE/build build --threads 2

These are the median seconds of dd6227b and then of adhex, in three pairs, on the Zen 4 guest under a load of about 100. "Command" is the whole of `adhex run`, and "Python" is
`cluster.run` on a running cluster. A fit has 12 iterations.

| job | cells, steps | command | times as fast | Python | times as fast |
|---|---|---|---|---|---|
| `tiny` gradient | 23 x 19 x 11, 500 | 0.29, 0.30 | 1.0 | 0.09, 0.10 | 0.9 |
| `small` gradient | 53 x 41 x 29, 1,100 | 1.22, 1.46 | 0.8 | 0.96, 0.94 | 1.0 |
| `sheet` gradient | 389 x 277, 4,500 | 5.52, 2.37 | 2.3 | 4.97, 2.04 | 2.4 |
| `sheet-fit` | 131 x 109, 2,200 | 6.59, 3.12 | 2.1 | 5.79, 2.78 | 2.1 |
| `forward`, two pairs | 173 x 141 x 59, 2,300 | 11.9, 9.1 | 1.3 | 10.7, 9.0 | 1.2 |
| `small` with `ADHEX_VECTORS=avx2`, two pairs | | 1.62, 1.88 | 0.9 | 1.56, 1.63 | 1.0 |
| `sheet`, likewise | | 9.45, 4.27 | 2.2 | 9.62, 3.59 | 2.7 |

## The kernel alone
ninja -C build bench_kernel
    build/bin/bench_kernel --steps 16

This times the kernel alone, without exchange, ledger, loss, checkpoints or page faults. Figures are
nanoseconds of one core for an awake cell-step of tissue, and a gradient is the sum of its three passes.
The default block is 128 x 128 x 64, with ghosts all round and rounds of 4 steps.
benchmarks.md has whole jobs.

Each row is the median of three runs on one core of a 32-core AMD Zen 4 guest, under a load of over 100 from other work.

| more arguments than `--steps 16` | forward | taped | reverse | gradient |
|---|---|---|---|---|
| none | 2.9 | 3.2 | 6.6 | 12.7 |
| none, with `ADHEX_VECTORS=avx2` | 5.0 | 5.4 | 10.1 | 20.7 |
| `--planar`: fibres in the xy plane | 2.6 | 3.0 | 5.5 | 11.1 |
| `--ghosts 0 0 0 --depth 8` | 2.4 | 2.6 | 5.6 | 10.7 |
| `--band 96`: a band 96 cells wide is awake | 3.2 | 3.5 | 7.1 | 13.8 |
| `--block 56 56 56 --blocks 8 --ghosts 0 0 0 --wall 14`: a curved wall | 3.2 | 3.5 | 7.1 | 14.0 |
| `--block 256 256 1 --blocks 16`: sheets | 1.4 | 1.7 | 4.3 | 7.5 |
| `--model aliev-panfilov` | 3.1 | 3.6 | 6.7 | 13.3 |
| `--model ten-tusscher --depth 1 --block 64 32 32` | 48 | 52 | 104 | 199 |

Folding the gradient takes 20 to 30 ns a cell, once in 32 rounds.

## The acoustic gradient
`PYTHONPATH=build/python python bench/acoustic_vs_devito.py` computes one gradient by the speed in adhex and in Devito, in
alternating runs and in double. The gradients agree to 2e-14. Devito has checkpoints, in about adhex's memory. Both have huge pages, which they have touched before.

These are the seconds of every run on an otherwise idle 32-core AMD EPYC guest (Zen 3), with adhex's default blocks. The three one-thread jobs ran at the same time.

| `--shape`, `--steps` | threads | `computed_share` | adhex, a node's first job | adhex | Devito | Devito over adhex |
|---|---|---|---|---|---|---|
| 160^3, 300 | 1 | 0.85 | 22.5 | 15.6, 15.8 | 18.8, 18.2 | 1.2 |
| 160^3, 300 | 16 | 0.85 | 3.1 | 2.8, 2.9 | 4.1, 4.5 | 1.5 |
| 256^3, 100 | 16 | 0.25 | 3.4 | 3.0, 3.1 | 5.2, 4.6 | 1.6 |
| 256^3, 100, `--rough` | 16 | 0.25 | 3.5 | 3.3, 3.5 | 5.3, 4.7 | 1.48 |
| 310 x 130 x 90, 400 | 16 | 0.87 | 3.4 | 3.2, 3.3 | 5.0, 5.2 | 1.5 |
| 190 x 170 x 150, 200, `--rough --spread` | 16 | 0.85 | 2.9 | 2.9, 2.4 | 3.1, 3.2 | 1.2 |
| 70 x 120 x 110, 500, `--rough` | 1 | 0.95 | 7.5 | 5.7, 5.9 | 6.7, 7.8 | 1.3 |
| 80^3, 1000 | 16 | 0.98 | | 2.0, 2.0, 1.9 | 1.6, 1.6, 1.7 | 0.8 |
| 2000 x 1500, 400 | 16 | 0.16 | 0.9 | 0.65, 0.69 | 3.7, 3.8 | 5.6 |
| 1000 x 600, 400 | 1 | 0.54 | | 1.8, 1.8, 1.9 | 1.8, 1.7, 1.7 | 1.0 |

A Devito that keeps every step (`--whole`) is 1.3 to 1.8 times as fast as this one, in 3 to 10 times the memory.

- adhex's time includes loading the inputs and storing the result, and Devito's does not.
- Devito computes every cell. The receivers lie close to the source, which leaves out the most; with `--spread` they lie all over the grid.
- A plane of a parameter that repeats the last one is read from the cache. That holds for most planes of
  this damping, and with `--rough` for none.

Release 0.4.0 took these seconds on Zen 3. Some of its runs still had a plain adjoint. [Later work](awkward-jobs.md) goes on from here.

| job | peer | threads | unit | adhex | the peer | times as fast |
|---|---|---|---|---|---|---|
| acoustic gradient, 160^3, 300 steps | Devito | 16 | s | 6.69, 7.32, 6.53 | 4.11, 4.35, 3.87 | 0.6 |
| acoustic gradient, 256^3, 100 steps, `--rough` | Devito | 16 | s | 4.76, 4.54, 4.18 | 4.32, 4.04, 3.96 | 0.9 |
| acoustic gradient, 190 x 170 x 150, 200 steps, `--rough --spread` | Devito | 16 | s | 2.68, 2.80, 3.13 | 2.80, 2.91, 2.83 | 1.0 |
| acoustic gradient, 70 x 120 x 110, 500 steps, `--rough` | Devito | 1 | s | 13.08, 12.80, 13.19 | 6.30, 6.48, 6.35 | 0.5 |
| acoustic gradient, 80^3, 1,000 steps | Devito | 16 | s | 3.41, 3.27, 3.31 | 1.37, 1.34, 1.36 | 0.4 |
| acoustic gradient, 2000 x 1500, 400 steps | Devito | 16 | s | 0.96, 0.96, 0.96 | 3.22, 3.29, 3.40 | 3.4 |
| acoustic gradient, 1000 x 600, 400 steps | Devito | 1 | s | 3.19, 3.10, 3.17 | 1.75, 1.59, 1.43 | 0.5 |

## Ten Tusscher against gotranx
pip install gotranx==2.9.0
    python bench/ten_tusscher_vs_gotranx.py tentusscher_panfilov_2006_epi_cell.ode --steps 200

This times one core on 32 x 32 x 64 cells, most of them at rest, and then on the whole slab at 0.2 mm
for 65 ms. The `.ode` file is in fenicsx-beat's source package. The peer is the C that gotranx generates
from it, with the same Rush-Larsen gates, no diffusion, and `-Ofast -march=native`. adhex's time is the
whole job's. The figures are ns for a cell and step, in each of the alternating runs.

| | idle AMD Zen 3, AVX2 | Xeon, AVX-512, 32 cores at a load of 60 to 70 |
|---|---|---|
| adhex, forward | 65, 61, 57 | 34, 35, 35, 47, 34, 35 |
| adhex, forward on the whole slab | 54, 51, 53 | 33, 36, 33, 33, 33, 32 |
| adhex, gradient | 290, 283, 275 | 170, 164, 204, 169, 164, 204 |
| gotranx, as generated | 392, 419, 399 | 378, 394, 379, 380, 376, 374 |
| gotranx, inlined and vectorised across cells with glibc's `exp` | 120, 126, 119 | 91, 92, 93, 92, 92, 91 |
| **vectorised gotranx over adhex** | 1.8, 2.1, 2.1 | 2.7, 2.7, 2.6, 1.9, 2.7, 2.6 |
| the same, on the whole slab | 2.2, 2.4, 2.3 | 2.8, 2.6, 2.8, 2.8, 2.8, 2.8 |
| **a gradient, in forward runs** | 4.5, 4.7, 4.9 | 5.1, 4.7, 5.8, 3.6, 4.8, 5.7 |

A cell beyond -128 to 128 mV leaves the table, and its vector of cells then takes
about four times as long.

## The Niederer benchmark
`examples/niederer/job.toml` is the benchmark of Niederer et al. 2011 at 0.1 mm: a slab of
20 x 7 x 3 mm of ten Tusscher cells, with fibres along x, paced in a 1.5 mm cube at the origin. A
point's time is its first crossing of 0 mV. P1 to P4 are (0, 0), (0, 7), (20, 0) and (20, 7) at z = 0,
P5 to P8 are the same at z = 3, and P9 is the centre.

    python examples/niederer/converge.py --spacings 0.5 0.2 0.1    # 2 minutes on 4 cores
    python examples/niederer/converge.py --quadrature gauss        # 12 minutes on 10 cores

| code | mm | P1 | P2 | P3 | P4 | P5 | P6 | P7 | P8 | P9 |
|---|---|---|---|---|---|---|---|---|---|---|
| **adhex**, `nodal` | 0.5 | 1.23 | 114.20 | 44.94 | 125.24 | 27.20 | 115.63 | 50.15 | 126.17 | 55.66 |
| **adhex**, `nodal` | 0.2 | 1.23 | 40.48 | 34.91 | 53.47 | 11.97 | 42.30 | 36.38 | 54.45 | 24.40 |
| **adhex**, `nodal` | 0.1 | 1.23 | 30.54 | 32.71 | 43.95 | 9.14 | 31.99 | 33.91 | 44.87 | 20.41 |
| adhex, `gauss` | 0.5 | 1.23 | 124.04 | 60.08 | 139.67 | 29.23 | 127.52 | 70.13 | 141.59 | 69.20 |
| adhex, `gauss` | 0.2 | 1.23 | 41.62 | 36.28 | 60.02 | 12.21 | 45.58 | 41.07 | 63.09 | 29.57 |
| adhex, `gauss` | 0.1 | 1.23 | 30.80 | 32.78 | 47.70 | 9.20 | 33.36 | 35.11 | 49.24 | 22.38 |
| adhex, `gauss` | 0.05 | 1.23 | 27.91 | 32.13 | 43.27 | 8.55 | 29.65 | 33.57 | 44.44 | 20.37 |
| fenicsx-beat | 0.5 | 1.215 | 50.775 | 33.825 | 57.96 | 13.97 | 49.345 | 32.945 | 55.825 | 25.595 |
| fenicsx-beat | 0.2 | 1.235 | 29.015 | 31.05 | 38.475 | 9.315 | 29.32 | 31.08 | 38.235 | 18.045 |
| fenicsx-beat | 0.1 | 1.225 | 25.5 | 31.26 | 37.81 | 7.99 | 26.09 | 31.72 | 37.93 | 17.835 |
| Chaste (SVI) | 0.5 | 1.23 | 27.91 | 37.43 | 38.15 | 7.95 | 25.08 | 36.38 | 36.30 | 17.62 |
| MatrixFreeOperators.jl | 0.1 | 1.3 | 30.1 | 31.9 | 42.9 | 9.1 | 31.5 | 33.0 | 43.8 | 19.9 |

The study accepts `coarse-grid`, for which the grids of 0.5 and 0.2 mm would be refused.
Times are in ms. The step is 0.005 ms, and 0.01 ms in the last two rows. The other codes' rows are
published by finsberg/fenicsx-beat (MIT), Chaste (BSD-3-Clause) and MatrixFreeOperators.jl.

The example uses nodal quadrature. At 0.1 mm its P8 is **4.8% later** than the commonly quoted 42.8 ms, and the
default's is 15% later. With each, the three finest grids extrapolate P8 to 41.9 ms: at order 2.08, and 1.53. Against that limit the
two are 7% and 18% late.

### Its gradient

    python examples/niederer/converge.py --spacings --gradient-at 0.2 --differences 1e-9 1e-2

One gradient job gives P8's derivative by each cell's conductivities. Summed over the slab, at 0.2 mm:

| d P8 / d log of | adjoint | central differences of 1e-9 | of 1e-2 |
|---|---|---|---|
| `sigma_l` | -9.2813 ms | -9.2813 ms | -8.9864 ms |
| `sigma_t` | -29.8525 ms | -29.8525 ms | -28.8730 ms |

The adjoint is the exact slope of the discrete run. That run has a kink wherever a crossing moves to
another step, and small jumps, so its slope over a long step differs
by a few percent.

## Beats side by side
Four beats of 600 steps on 128 x 64 x 64 cells in two blocks, on local nodes of two threads. One node runs one team, and
without teams the job could use no more than its two threads. Seconds, the median and the range of three runs:

| nodes | forward | gradient | fit of 3 iterations |
|---|---|---|---|
| 1 | 3.5 (2.6 to 3.7) | 10.8 (7.7 to 15.2) | 35 (35 to 67) |
| 2 | 2.2 (1.6 to 2.7) | 7.3 (5.1 to 10.0) | 31 (24 to 33) |
| 3 | 1.7 (1.0 to 2.6) | 5.8 (4.3 to 8.9) | 21 (19 to 30) |
| 4 | 1.4 (0.9 to 1.8) | 4.2 (2.7 to 6.6) | 19 (15 to 25) |

```sh
python bench/beats.py WORK_FOLDER --kind gradient --steps 600 --nodes 1 2 3 4
```

The machine, a 32-core Intel Xeon, had a load average of 32 to 74 from other work, so no thread had a core to itself. With the
machine idle, one run each on 1 and on 4 nodes took 1.8 and 0.5 s forward, and 7.6 and 2.1 s for the gradient. The gain on separate
machines has not been measured. The one-node runs make no saves, and the others do.

## The optimiser against SciPy
`PYTHONPATH=build/python python bench/fit_vs_scipy.py` gives both optimisers 50 iterations on one objective: a 12 mm square with a
round scar, and a fixed weight. The counts are the evaluations needed to come within 1% of the final loss of SciPy's L-BFGS-B.

| problem | SciPy's loss | adhex's loss | SciPy's count | adhex's count | ratio |
|---|---|---|---|---|---|
| sheet | 0.01656 | 0.01653 | 40 | 39 | 0.97 |
| sigma_l alone | 0.1459 | 0.145 | 34 | 21 | 0.62 |
| slab | 0.01844 | 0.01837 | 48 | 36 | 0.75 |
| fine sheet | 0.01865 | 0.01866 | 33 | 33 | 1.00 |
| three beats | 0.05263 | 0.05244 | 45 | 39 | 0.87 |
| 5% recorded | 0.003229 | 0.002985 | 54 | 43 | 0.80 |
| unknown offset | 0.01652 | 0.0164 | 35 | 30 | 0.86 |
| slow guess | 0.0199 | 0.01653 | 53 | 18 | 0.34 |
| tight bounds | 0.09445 | 0.09435 | 29 | 22 | 0.76 |
| total variation | 0.02469 | 0.02454 | 36 | 29 | 0.81 |
| strong smoothing | 0.06798 | 0.06777 | 33 | 29 | 0.88 |
| no noise or smoothing | 2.985e-05 | 5.476e-06 | 58 | 36 | 0.62 |

## Sparse electrodes
`python bench/sparse_electrodes.py --seed 1` fits planted fields in tissues with a hole, to electrodes that crowd towards one end.
The figures are the field's error as a share of the first guess's.

| case | noise of each beat, ms | an electrode for each cell | for 3 | for 10 | for 30 | for 100 |
|---|---|---|---|---|---|---|
| sheet with a patch | 0.2, 0.2 | 0.16 | 0.19 | 0.21 | 0.27 | 0.37 |
| slab with a patch | 0.15, 0.15, 0.15 | 0.17 | 0.18 | 0.21 | 0.24 | 0.32 |
| smooth field on a sheet | 0.3 | 0.28 | 0.36 | 0.49 | 0.57 | 0.68 |
| quiet sheet with a patch | 0.05, 0.1 | 0.18 | 0.18 | 0.20 | 0.26 | 0.50 |
| smooth field in a wall | 0.5, 0.2 | 0.23 | 0.27 | 0.32 | 0.39 | 0.48 |

## The optimiser's cost
| what | figure | how |
|---|---|---|
| the optimiser's work between two gradients, two fields | 410 ns a cell | `ninja -C build optimiser_bench && build/bin/optimiser_bench` |
| thread time for the optimiser, the parameters and the loss together | 1.0% | `effort.other` in the ventricles' `result.json` |
| arrays saved for each iteration | 3 for each field; 4 for `"scale"`; 6 for `"fibres"`, or 9 if preconditioned | |
| arrays kept on disk | 13 for each field; 14 for `"scale"`; up to 39 for `"fibres"` | |
| a node's memory after 60, 124 and 186 evaluations | 50, 50 and 51 MB | 48 × 48 × 8 cells, two fields, 200 iterations, 3 nodes |
| its pieces on disk at those times | 4.0, 4.0 and 4.6 MB | the same fit |

Where a gradient takes 12 ns a cell-step, 410 ns is 1% of a gradient of 4,000 steps, and 5% of one of 700.

## The examples
Each script writes a job with its inputs into `--out` (by default a temporary folder), runs it, and prints the path of the report. The
job files lie beside the scripts. The recordings belong to others and are not in this repository. The scripts need
`examples/requirements.txt`, and take `--nodes` and `--threads`.

| command | data | RMS residual, before → after | held out | scar |
|---|---|---|---|---|
| `./run demo` | 16 × 16 × 2 mm slab, planted scar, two beats, 0.2 ms of noise | 2.56 → 0.204 ms | 0.205 ms | Dice 0.99, error 0.23 |
| `python examples/optical.py MAP.csv` | 32 × 32 optical map: `controlV` of jtmff/cosmas, as activation times | 1.40 → 0.165 ms | 0.190 ms | |
| `python examples/ventricles.py MASK FIBRES` | the mean ventricles of KIT-IBT/Cobiveco at 0.5 mm, planted scar, three beats, 0.2 ms of noise | 2.44 → 0.208 ms | | Dice 0.95, error 0.30 |
| `python examples/atrium.py POINTS.csv` | 8,848 catheter points: data set 2 of openep/openep-py | 14.9 → 1.645 ms | 2.20 ms | |

A planted scar is a ball with 0.3 times the healthy conductivity, and the fit starts from the healthy value. "Dice" compares the
cells fitted below 0.65 times the healthy value with the true scar. "Error" is the 2-norm of the field's error, as a share of the first
guess's. The demo takes 16 s on two busy cores. The figures for the ventricles and the atrium, here and below, are with
`regulariser = "smoothness"`, `screen = false` and the ventricles' `offset = 0` and 20 iterations. They take 26 minutes on six cores, and 4.5 on two.

### From catheter points to a fit

`examples/atrium.py` takes these steps:

1. Lay a 1 mm grid round the points.
2. Mark the cells within 2 mm of a point, and keep their largest connected part. The points are up to 3 mm apart, so a thinner wall has holes.
3. Pace at the earliest point.
4. Give the points as electrodes, and fit `"scale"` on isotropic tissue, since the map has no fibres.

The median absolute residual is then 0.62 ms. The rest is mostly what one front from one site cannot do. 78 points are the earliest
within 4 mm without being paced; the 17% of the points near them hold 47% of the squared residual. They may be breakthroughs from
bundles outside the wall, or wrongly annotated times. The fitted field also absorbs the wall's true thickness and its fibres, so read
it as an apparent conductivity.

## Fitted fibres
`python examples/fibres.py` fits a 12 mm sheet whose fibres wind between -25° and 65°, from four beats with 0.2 ms of noise. In 40
iterations the residual falls from 5.26 to 0.197 ms, and to 0.204 ms on held-out cells. The fibres' RMS error falls from 30.1° to 2.0°.

These fit `"fibres"`, `sigma_l` and `sigma_t` together, from fibres along x, to three beats with 0.1 ms of noise. Every cell is recorded,
and `sigma_l` is 3 times `sigma_t`. Both conductivities come back within 11% in every cell.

| tissue | true fibres | iterations | median error | largest |
|---|---|---|---|---|
| a 12 mm sheet | at 45° | 24 | 0.5° | 2.8° |
| | turning from 0° to 90° along x | 49 | 0.6° | 5.9° |
| | along x in one half, and along y in the other | 50 | 0.8° | 34° |
| a slab of 8 × 8 × 4 mm | at 45° in its plane | 22 | 0.6° | 2.4° |
| | through its thickness | 29 | 0.7° | 2.4° |

## A lab's day on real machines
```sh
python3 bench/lab_day.py cpu > NAME.cpu        # on each machine
python3 bench/lab_day.py day > day.json        # on a client, for a new cluster
python3 bench/lab_day.py report day.json *.cpu
```

Forty users with their own credentials send 318 gradient jobs in 120 s to 32 one-core machines, from one four-core client. Three of them
each send a 256 x 256 x 128 job and a sweep of 25 jobs of 128 x 128 x 64. The others send two jobs a second, nine in ten of them small.
One job in twenty is cancelled, and one in twenty of the light users' is bad. That is far more than the cluster can do, so what is left
at the end is cancelled.

A start is timed from launching `adhex submit` until `adhex status` shows it, so it includes both commands. Each column is one run of the
previous release's scheduler.

| | undisturbed | the leader killed after 65 s |
|---|---|---|
| 211 small jobs are running within: median, 99%, all | 0.40, 1.3, 1.5 s | 0.45, 3.5, 4.2 s |
| and have loaded within | 0.69, 1.4, 1.8 s | 0.78, 4.1, 5.0 s |
| threads that have a job while work waits | 100% | 100% |
| cores busy while work waits, from `/proc/stat` | 83% | 78% |
| queues released out of order | none | none |

The busy share counts the tunnels and etcd too.

On an idle cluster of 33, a gradient of 32 x 32 x 32 cells and 500 steps took 0.75 to 1.14 s from `submit` to its written result, with a
median of 0.83 s over 10 runs (`python3 bench/lab_day.py idle`, with release 0.1.0).

## A simulated day
These figures come from the real scheduler on a simulated clock, with pretended jobs that cost nothing to load, save or move.
There are 32 nodes of 4 threads and 40 users, three of whom send sweeps of 25 jobs and large jobs. One job in twenty is cancelled,
and a few can't fit. The day is 60 minutes and 3,286 jobs.

```sh
ADHEX_LAB_MINUTES=60 build/bin/test_node --gtest_filter='ALabsDay.*'
```

| | undisturbed | the leader's machine lost halfway | jobs wait for ghosts a third of the time |
|---|---|---|---|
| 99% of light users' small jobs start within | 0.008 s | 0.008 s | 0.008 s |
| 99% of their larger jobs start within | 8.4 s | 68 s | 1.6 s |
| cores busy while work waits | 95.5% | 95.6% | 95.0% |

Every queue's results come in order in all three. fault-costs.md has a day of real jobs.

## Finding a fault
On 33 real machines, with a limit of 2 s, a killed node was marked down 0.4 to 0.7 s after it was last heard, and a paused or cut-off
one after 2.0 to 2.3 s. In the simulator a
node that can't hear takes about three times the limit. Fault costs has whole recoveries.

In a simulated idle cluster, with the limit at 1.5 s, the busiest node talks to 31 others and handles 290 messages a second, with
64 nodes and with 1,000. The records take 3.4 writes a second. Besides, each node talks to the leader when it joins, while it drives a
job, and for its clients' calls.

## The records
Three keepers with etcd 3.4.23, on one busy 32-core machine over loopback. Ranges are of seven runs; the last row is of one.

| | |
|---|---|
| first start to the first write | 0.5 to 0.9 s |
| a commit (each run's median) | 2.7 to 7.2 ms |
| etcd's leader killed, to the next write | 1.0 to 1.8 s |
| a restarted keeper serves again | 0.4 to 1.0 s |
| all killed and started, to the next write | 0.5 to 1.3 s |
| with 200,000 records of 500 bytes: load all, rejoin, restart all | 4.9 s, 7.1 s, 24 s |

## Planted bugs
Each is a few lines in the product, behind a switch that only tests can reach. Its test looks for the violation that it should
cause, in a seed that passes without it. A seed that ends the program does not count. Few seeds catch `missing-epoch-check`, so its test
holds a save back until the epoch has ended.

| `--bug` | what it does | seeds of 100 that fail |
|---|---|---|
| `ack-before-sync` | a node confirms a piece before it is synced | 57 |
| `one-copy-counts` | one copy counts as stored | 94 |
| `same-machine-counts-twice` | two nodes of one machine count as two copies | 22 |
| `skip-checksum` | a copy is not checked when it is read | 10 |
| `name-is-trusted` | a copy is not compared with the checksum in its name | 4 |
| `missing-epoch-check` | the leader takes a report from an ended epoch | 1 |
| `release-out-of-order` | a result is released before an earlier one | 35 |
| `submit-retry-duplicates` | a retried submission makes a new job | 16 |
| `save-reported-early` | a worker reports a save whose pieces are still on their way | 94 |
| `save-forgets-accumulators` | a reverse save lacks the gradient's accumulators | 17 |
| `restore-forgets-ledger` | a recovery in reverse leaves the ledger as it was | 16 |
| `resume-adds-again` | a recovery in reverse adds the saved gradient twice | 16 |
| `save-forgets-checkpoint` | a block does not write a checkpoint that its save names | 52 |
| `save-drops-checkpoints` | a save names no earlier checkpoint, which costs work and no bit | 17 |

## The simulator
On a shared Intel Xeon virtual machine of 32 cores:

| seeds | commit | passed | time of one core for each | in all |
|---|---|---|---|---|
| 0 to 3,999 | 116e89a | all | 0.18 s | 10,135 jobs, 67,942 faults, 421,551 saves, 16,214 recoveries (3,669 from a save in reverse). Of 24,300 blocks that went on from a saved step, 1,334 were short of room |
| 0 to 5, `--machines 1000` | af5f3da | all | 13 to 90 s | 12 jobs on up to 1,000 nodes, 70 faults, 15 recoveries |

## The audit on one machine
These runs kept all 21 promises, and no node crashed. Each had three users and one Python program, on local nodes of a 32-core virtual machine.
The faults were equally many kills, pauses, restarts, old disks and emptied disks. They had no power cut and no network cut.

| commit, seed | 2a70ea0, 105 | fb7cb66, 106 |
|---|---|---|
| nodes, threads of each, seconds of load | 7, 1, 150 | 5, 3, 130 |
| sizes beside the test's five | `medium`, `narrow`, `bar` | `slab` |
| faults | 25 | 20 |
| jobs: done, cancelled by their users, refused for a planted overflow | 66, 3, 4 | 55, 10, 2 |
| downloads, all with the undisturbed bits | 132 | 110 |
| recoveries and moves | 58 | 19 |
| results with frozen tiles; after a recovery | 15; 8 | 18; 7 |
| of those, `slab` | | 8; 5 |
| gradients that went on from a pause | 23 | 36 |
| most nodes in one result | 3 | 1 |

The largest distances were 5.4e-15 from the reference, and 5.0e-16 from a dense run.

## The audit on 32 machines
The audit has not run on separate machines since commit f740164, which had no sleeping tiles, coarse grid or cache of ghosts, and another recovery.
That run kept the 16 promises of the time, and no node crashed. It used 32 one-core virtual machines, five of them keepers.
A two-core machine ran `load.py --seconds 340 --seed 2` with six users.

| fault | times |
|---|---|
| a node killed | 5 |
| a node paused for 3 to 14 s | 8 |
| a machine's power cut; back with its own, an old, an empty disk | 1, 2, 3 |
| all machines' power cut, once with a keeper's disk rolled back | 2 |
| a network cut for 8 to 12 s: two-way, one-way | 1, 2 |
| lost packets: 3% everywhere, with reordering and duplicates; 30% at one node | 1, 1 |
| a disk held to 2 MiB/s; a link held to 20 Mbit/s | 1, 1 |

| outcome | count |
|---|---|
| jobs: done, cancelled by their users, refused for a planted overflow | 170, 16, 9 |
| downloads, all with the undisturbed bits | 340 |
| recoveries from failures | 131 |
| planned moves, which `check.py` counts as recoveries too | 94 |
| jobs seen with beats side by side | 4 |
| most nodes in one result | 24 |
| largest distance from the reference | 2.4e-15 |

## What the checks cost
On a 32-core virtual machine under a load of about 50, with a warm compiler cache, `.ci/run` in a fresh clone took 7 minutes, and about 160
minutes of processor time (commit 08f4c3d).

| part | seconds, side by side | mostly |
|---|---|---|
| `lint` | 348 | clang-tidy |
| `release` | 408 | the Python tests |
| `address` | 411 | compiling, and the simulator |
| `thread` | 152 | compiling |

An empty compiler cache adds the time to compile three builds.

## Later figures that left the manual

These are of 0.2.0, unless they say otherwise.

`adhex bench larchmont --shape 384 384 128 --nodes 4 --threads 8 --kind fit` took 252 s on a Zen 3 guest where that shape's gradient took 88 s, and 244 s with `--fields 1`. Each ran once, and includes 20 s to make the recording.
They left 0.74 and 0.62 of the two fields' errors, and 0.16 of the one's.

With [the fixes of 0.3.0](checks-of-the-fixes.md#the-main-job), that command's gradient took 89.5, 86.8 and 82.7 s, by turns with 0.2.0's 90.7, 94.5 and 83.9 s, on an idle 32-core EPYC guest. All six had one digest.

A first `./run build` takes 9.6 to 10.2 processor-minutes (three fresh clones on a Zen 4 guest, with no compiler cache), and that of 0.3.0 took 18.7 once on the busy machine. 0.2.0's `./run test` took 220 in one busy run, or 14 minutes on 32 cores.

`bench/fit_coarse.py CASE --seed 700 --fit '{}'` makes two default fits of each case, with [the coarse grid](../docs/fitting.md#the-coarse-grid). The error is a share of a uniform field's. The work and the time are in gradients of the same job, with the trust.

| case | error | cell-steps | threads' busy time |
|---|---|---|---|
| `slab`: a smooth field | 0.34, 0.30 | 1.3, 1.3 | 1.4, 1.5 |
| `slab-two-fields` | 0.55, 0.61 | 1.3, 1.0 | 1.6, 1.1 |
| `thin-scar` | 0.79, 0.40 | 13, 15 | 29, 37 |
| `channel` through a scar | 0.20, 0.18 | 19, 19 | 38, 38 |
| `map`: uniform, then with a scar | -, 0.14 | 4, 17 | 6, 23 |
| `electrodes`: the same, 2 mm apart | -, 0.28 | 4, 5 | 12, 8 |

`bench/versus_build.py` timed these gradients of 0.2.0 on an idle 32-core EPYC guest.

| job | cells, steps | nodes x threads | share computed | seconds |
|---|---|---|---|---|
| `stand-in`: a slab | 384 x 384 x 128, 4,000 | 4 x 8 | 0.49 | 78.5, 74.3, 74.4 |
| `niederer`: ten Tusscher at 0.1 mm | 201 x 71 x 31, 10,000 | 1 x 32 | 0.56 | 79.0 |
| `small` | 61 x 47 x 23, 1,200 | 1 x 2 | 0.99 | 0.94 to 1.05 in five runs |
| `one-block` | 128 x 128 x 64, 2,000 | 1 x 1 | | 27.7, 28.0, 28.4 |
| | | 1 x 4 | | 9.2, 9.5, 9.7 |

A first `./run build` of 0.2.0 took 9.6 to 10.2 processor-minutes in three fresh clones, and one of 0.3.0 took 18.7 on the busy machine.

With [the coarse grid](../docs/fitting.md#the-coarse-grid), a whole fit of 0.2.0 took as many cell-steps as 1.0 to 1.3 of its gradients for smooth fields in a slab, and 4 to 19 in the other cases (`bench/fit_coarse.py CASE --seed 700 --fit '{}'`).
