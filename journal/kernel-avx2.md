# AVX2: three short loops

## The problem
With AVX2 a gradient's cell-step took 1.5 times as long as with AVX-512, on a Zen 4 that has the same peak rate for both. And a dense job on one
core was slower than in dd6227b: 6.0 s against 4.8. The forward step had 446 instructions for a line, of which about 130 were arithmetic.

Unless noted, figures are from a Zen 4 guest with `ADHEX_VECTORS=avx2`. It was loaded, so they are the least of three or more alternating
runs by the thread's own time; those repeat to about 2%.

## What bounds it
We expected the spills and the masks to be the cause, and the time to follow the instructions. It hardly did: without a quarter of the vector
operations, the one loop gained 8%. Nor was it memory, since a plane in the first-level cache took as long as one in the third.
A line is one chain of some 55 cycles, and the processor's schedulers fill up before the next chain starts. Loops with short chains all ran at
about 2.65 vector operations or stores a cycle, where a mix of independent ones reaches 3.3.

Cycles for a line's elements alone, with planar tensors (0d6e78b):

| loops | forward | reverse |
|---|---|---|
| one, summing along z first, as it was | 75 | 114 |
| one, along y first: half the lane shifts | 70 | |
| the same, with its tail a part late | 57 | 108 |
| the same, and the faces carried along y, as pencils did | 55 | |
| **three: faces, elements, sums** | **54** | **104** |
| two, along y, x and z, with no shifts at all | 53 | 105 |
| the sensitivities in a loop of their own, three ways | | 104 to 114 |

In the product, as ns for a cell-step of `bench_kernel --planar --steps 16`:

| | forward | taped | reverse | gradient | with AVX-512 |
|---|---|---|---|---|---|
| before | 4.31 | 4.60 | 7.95 | 16.9 | 10.6 |
| three loops, along z first, batches of 16 and 8 lines | | | | 16.2, 15.6 | 13.6, 13.2 |
| one loop with a late tail | 3.95 | 4.23 | 7.66 | 15.8 | 10.3 |
| **three loops along y first, and a leaner loop for the cells** (f09dfe6) | 3.77 | 4.06 | 7.59 | **15.4** | 10.5, still in one loop |

The loops that all models share are now compiled once, and not with each model. GCC's scheduling before register allocation gains them 2%, but cost
AVX-512's loop for elements and cells 20%, so it is on for that file alone. Sheets gained nothing, and with AVX-512 became 3% slower.

With narrow vectors the shared loops no longer prefetch within the list. That took 1% off here. A variant that also left out the gates' prefetch took 3 to 5% off on Zen 3,
and nothing on its 32 threads. Sheets lost 4%, so they still prefetch, as does AVX-512, where it had gained the prototype 8% on four threads.

## What failed
| idea | result |
|---|---|
| a path without masks for lines whose elements all conduct | from 5% quicker to 3% slower on slabs, and 3 to 8% slower on a curved wall, where the branch can't be predicted |
| no prefetch of the next plane; none at all | 4%, 12% slower |
| the cells stepped after each batch of 8 | ten Tusscher lost 4%, so its cells are stepped in groups of 64. Those cost a small model's sheets 7% |
| gates not stepped ahead of the front | counted, not built: about 3%, since the gate's adjoint must still be stepped and each row adds a branch. It would need a second step from each model |

## What it reached
All of this is on an idle Zen 3, in turns, and before the prefetches within the list were dropped.

| `bench_kernel`, the least of two runs, ns for a cell-step of a gradient | pencils (dd6227b) | rows before | rows now |
|---|---|---|---|
| 64^3 without ghosts | 15.6 | 19.7 | 17.9 |
| a curved wall | 20.6 | 26.1 | 24.0 |
| `--planar --band 96` | | 21.6 | 19.8 |
| 128 x 128 x 64 with ghosts | 19.3 | 26.0 | 26.9, in noisy runs; 23.4 without those prefetches |
| `--planar --band 96`, on all 32 threads | | 49.9 | 49.4 |

| `bench/versus_devito.py` (738905e), ns | Devito | dd6227b | now | times Devito; the aim is 3.5 |
|---|---|---|---|---|
| one core, with four others busy in some runs | 56.7, 53.3, 51.6 | 20.3, 19.0, 18.9 | 27.1, 28.0, 26.0 | 2.0 |
| one core, on another guest | | 17.8, 19.3, 19.0 | 23.7, 23.3, 23.1 | |
| 16 cores | 91.5, 100.5, 89.1 | 72.6, 45.6, 40.4 | 45.6, 40.5, 42.3 | 2.2 |

**So dense rows are still slower than pencils on one core, by 1.2 to 1.4 times.** A pencil carries its faces along y in registers, needs no masks
and no list, and shifts fewer lanes. Most of what is left is in reverse. The aim would need 15 ns for the whole job, which is less than either
kernel alone takes.

**On a full machine nothing was gained.** With 32 threads all variants took 47 to 54 ns, whatever their instructions, prefetches or span of
the cache. We take that for the shared memory's pace, but had no counters to show it.

**Rounds of 8 cost small grids.** The default for them was left, since fewer rounds should matter more on several machines. Median seconds of dense gradients:

| cells | threads | dd6227b | k = 4 | k = 8 |
|---|---|---|---|---|
| 61 x 47 x 23 | 1; 4 | 1.52; 0.87 | 1.61; 0.94 | 1.70; 0.86 |
| 101 x 83 x 47 | 1; 4 | 3.61; 1.21 | 4.15; 1.24 | 4.47; 1.35 |
| 128 x 128 x 64 | 1; 4 | 5.09; 1.54 | 6.01; 1.93 | 6.25; 1.77 |
| 192 x 192 x 64 | 8 | 2.24 | 2.55 | 2.41 |

**Where nothing can sleep,** the mask's cost is lost in the noise. In six runs each on four threads, `sleepless` took 6.4 to 7.7 s with a median
of 6.9, and `sleepless-dense` 6.3 to 8.8 s with a median of 7.8.
