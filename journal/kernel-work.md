# What work the kernel can lose

## The problem
One machine's share of the Larchmont run was to be 1.35 times as fast as in 0.3.0. It was at 1.00, with 89% of its time in the kernel.
[Tuning the loops](kernel-instructions.md) had given little, so we looked for work to remove.

**It is now 1.32 times as fast. The narrower band gave 1.25 of that, and the time of a computed cell-step only 1.05.**

## Where the lanes go
These are the lanes that a forward pass computes, for each owned cell-step that is awake. They were counted in whole runs, before the band was narrowed.

| cause | 4 blocks of 128 x 128 x 64, k = 8 | 16 such blocks, k = 4 | 64 blocks of 64^3, k = 4 |
|---|---|---|---|
| ghosts that the round needs | 0.092 | 0.065 | 0.118 |
| sleeping lanes of a line that is awake | 0 | 0.017 | 0.018 |
| lanes beyond those ghosts along z | 0.079 | 0.100 | 0.104 |
| the row and plane of elements below a step's cells | 0.004 | 0.010 | 0.030 |
| **all lanes** | **1.175** | **1.192** | **1.270** |

The last two grids have 256^3 cells, so many of their blocks lie at a wall. No cause is over an eighth.

## What was counted, and not built
| idea | its bound, on paper |
|---|---|
| lines along a block's longest axis | 1.03 to 1.06, and the bits would depend on the blocks |
| single precision in the band's tails | 42% of the cells of the wider band qualify. With conversions and pairs of lines that is 1.09 to 1.15, and less in the narrower one |
| the sensitivities at every fourth step, away from the front | 1.08 of the loops, and the gradient would no longer be exact |
| a narrower band for the reverse pass alone | 1.03, and the tape's parity needs every line read |
| an assembled stencil for planar fibres | half the operations, but 10 lines of coefficients for 4 |
| a recomputation without ghosts | The reverse pass needs the ghosts' voltages for their elements |

## The loops, once more
A bare loop with no list, masks or switch took 6.5 ns for a line in the cache of a Zen 5, where the product took 12.2. Between the two, the time followed the instructions: 100, 133 and 149 of them took 8.9, 11.5 and 13.1 ns
while the host was busy. So we expected 1.5 from leaner loops. **That guess was wrong,** since a banded block is held by its caches at nearly the same pace.

These changes were kept, in f8db2c3a. They were timed on a busy Zen 5, with the variants at once on one core. Gains under 3% are noise.

| change | its gain alone |
|---|---|
| a settled switch, forward too, and no division where it rewinds a gate | in a real job: forward 1.03 to 1.08, and the reverse pass's cells 1.3 to 1.4, against the same loops with no such case |
| two lines in each turn of the loop, a leaner fetch of the next plane, and that switch forward | together 1.09 in the cache, and 1.02 in a banded block |
| AVX-512: the next line begins before the last one's cells | forward 1.07 in the cache, and nothing in a banded block |
| AVX2: the sums along z by loads, and one call for many batches | 1.01 |
| AVX2: the cells in the sums' loop | forward 1.13 |
| AVX2: the compiler may not regroup the parities | reverse 1.03 |

Two additions changed their order to save copies, so the last bits differ from 0.3.0's. Seeds are now found by a table, which was not timed.

## What failed
| idea | gain |
|---|---|
| no prefetch within the list, with AVX-512 | 0.85 to 0.9 in lone runs of a banded block. Runs that shared a core hid most of that |
| that prefetch with AVX2 too | 1.03 on Zen 5, and 0.95 on Zen 3 |
| prefetching the carries along x; 20 lines ahead for 12; groups of 32 lines in reverse | 0.95; 0.98; 0.99 |
| each step through 2 or 3 planes in turn, to stay in the second-level cache (be2e351d) | 1.01; 1.00 |
| a span of 1 MiB for 2; rounds of 4 for 8 | 0.97; 0.98 |
| pencils along y, in the bare loop | 1.00 in the cache, and 0.9 beyond it |
| the sensitivities in a loop of their own | reverse 0.91 in the bare loop, and 0.95 with AVX2 |
| AVX2: the reverse pass's cells in the sums' loop | reverse 0.97 |
| AVX2: no masks where all elements conduct | 1.00 to 1.03 |
| AVX2: one loop for faces, elements and sums | forward 0.9, on both processors |

On Zen 3 the bare forward loop takes 22 to 26 ns a line, and the product about 29 in the real job. So a layout without lists could gain under 1.3 there, before it had any mask or test for crossings.

## Where that leaves us
0.3.0 and b74112ec took turns on an idle Zen 3, which has only AVX2. No idle machine with AVX-512 was timed.

| `adhex bench larchmont` | 0.3.0 | b74112ec | speed |
|---|---|---|---|
| `--shape 256 128 128 --blocks 2 1 2 --threads 4`, seconds | 49.3, 47.1, 45.4 | 36.9, 35.8, 35.5 | 1.32 |
| its share of the cell-steps | 0.461 | 0.370 | 1.25 |
| its ns for each of those | 25.5, 24.4, 23.5 | 23.8, 23.1, 22.9 | 1.05 |
| 128 x 128 x 64 cells, dense, one thread, ns | 16.2, 16.9, 16.3 | 15.8, 16.3, 16.0 | 1.02 |

That 1.05 is after the checks for flipped bits, which 0.3.0 lacks. The kernel is 87% of the job, and polling and idling 7%.
Of 2,000 flips in 80 new jobs, 376 mattered, and all were repaired.
