# The kernel is bound by the lines that it reads

All figures are ns for a cell-step of one core, on a Xeon guest with 2 MiB of L2 a core whose load from other
work was between 20 and 70. Unless noted they are from `bench/kernel`, changed to report the tenth percentile
of the rounds' CPU time, on one 128 x 128 x 64 block without ghosts at k = 4. Only figures in one table or
sentence come from alternating runs.

## How we knew
The first reverse pass read 9.5 lines for each vector-step at k = 2, and took 7.45 ns. At k = 4 and without
tiles it read 5.75 lines, and took 5.28 ns (these two are medians and best times of whole passes). That is 9 to
10 GB/s both times. Its arithmetic needs about 3 ns.

## What was kept
Medians of three alternating runs:

| kernel | forward | taped | reverse | gradient | 16 threads, 128 x 64 x 64 with ghosts (two runs) |
|---|---|---|---|---|---|
| first (b5f5dbf) | 2.65 | 2.94 | 7.38 | 12.97 | 21.3, 21.8 |
| each distinct line of rates stored once; lower tiles; better code | 2.31 | 2.54 | 6.88 | 11.68 | 19.9, 19.4 |
| and gates rewound | 2.33 | 2.41 | 6.01 | 10.75 | 18.2, 18.3 |

**Rewinding.** The tape holds `v` at each step and `h` once a round. The reverse pass undoes each step of `h`
with one Newton step, whose slope the duals supply, so a model writes no inverse. It costs a division, and
saves three eighths of the tape. With `tau_open = dt` the step forgets `h` and the division is by zero, so the
kernel rewinds only while `rate * dt * k <= 0.5`. Recomputing `h` forwards would need no such limit. It was not
built, since it keeps about k^2 more lines in the cache for each line of a plane.

**Prefetch.** Each step fetches its share of the next plane. Without it a gradient took 15.4 and 16.2 ns, against
12.0 and 12.9. The hints T0, T1 and T2 could not be told apart. Fetching the next tile from the last plane took
256 x 256 sheets from 15.5 to 12.7 ns, and changed nothing for solid blocks.

**Tiles of 1 MiB.** We first filled three quarters of the L2. Untiled blocks of growing cross-section show that
the reverse pass slows well before that:

| y x z | 64 x 16 | 24 x 40 | 64 x 24 | 64 x 32 | 64 x 40 | 64 x 64 |
|---|---|---|---|---|---|---|
| MB that the wavefront spans | 0.8 | 0.8 | 1.2 | 1.6 | 2.0 | 3.3 |
| reverse | 4.17 | 4.37 | 4.65 | 5.13 | 6.08 | 8.37 |

Low tiles have a price too, since each reads k rows of the tile before it again: with z = 16, tiles of 68, 34
and 20 rows took 4.38, 4.59 and 4.98. A block 64 cells thick sits between the two, at 5.5 to 6.

**Tiles of 3 MiB on AMD.** The same sweep on two 4-core Zen 5 guests (1 MiB of L2 a core), with four threads on
128 x 128 x 64 blocks with ghosts, one run each. The figures are the sum of the three passes:

| rows of a tile | 10 | 14 | 20 | 28 | 36 | 48 | 72 | 150 |
|---|---|---|---|---|---|---|---|---|
| quiet host | 16.3 | 14.3 | 13.7 | 13.2 | 12.2 | 13.1 | 12.2 | 12.0 |
| busy host | 37.4 | 31.7 | 27.0 | 24.9 | 25.0 | 23.5 | 24.4 | 30.8 |

Sizing tiles by the L2, as the first kernel did, gave these machines 12 rows: nearly the worst choice. 3 MiB gives
this block 46 rows in reverse and about 68 forward. That budget is read off the table, and has not itself been run
there. We expected k = 8 to win once tiles were tall. It did not: the best for k = 6 and 8 were 16.7 and 17.9 on
the quiet host, and 26.9 and 31.4 on the busy one.

## What failed
| idea | result |
|---|---|
| more steps a round, for less traffic | k = 2, 3, 5 took 11.6, 10.1, 10.5; with ghosts k = 4, 6 took 14.6, 16.4. Tiles must get lower as k grows |
| padding pencils, against cache conflicts at 64 or 128 rows | 10.2 to 10.5 for pads of 1 to 21 lines, and 10.5 without |
| prefetching into L1 a few rows ahead | reverse 5.69 to 5.92, against 5.81 to 6.17 without: within the noise |
| spreading the prefetch of the carries between tiles | no difference |
| non-temporal stores of half lines on AVX2 | taped 10.2, against 5.6 with plain stores, which AVX2 now uses |

## The compiler
Moving the loops into classes first made the kernel slower (12.4 against 11.3). GCC 12 had left parts out of line
despite `flatten`, and kept the divisions by the parameters inside the loop. On the next try it deleted the
prefetches, since a function that only prefetches has no effect. The strips now hold copies of their
arguments, prefetches are `always_inline`, and `cmake/Vectors.cmake` lifts the early inliner's limit. The loops
have 80 vector operations forward and 145 in reverse. After a change there, read the assembly.
