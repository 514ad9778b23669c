# Three times Devito on one machine: not reached

Figures are ns of one core for a cell-step of a gradient. "Zen 3" is an idle guest with AVX2 only, a fresh one for each set of
runs. "Xeon" is a guest with AVX-512 under a load of 50 to 90. The final figures are in `docs/benchmarks.md` at dd6227b.

## The problem
On the Xeon a million cells took about 23 on one core, Devito 32 and the bare kernel 8.4. We expected the gap to be overheads. With
four blocks, a profile gave 62 parts to the kernel, 8 to routes, 6 to page faults and about 8 to all else. Then the first idle
machine turned out to have no AVX-512, and there the kernel was over 90% of the time.

## Blocks
Zen 3, tiles of 1 MiB, one run each unless two are given:

| 128 x 128 x 64, one core | 2,2,1 | 4,1,1 | 1,1,1 |
|---|---|---|---|
| total | 25.6, 23.8 | 25.2 | 24.6 |

| 256 x 256 x 128, 16 cores | 4,4,2 | 4,4,1 | 4,2,2 | 8,4,1 | 4,8,1 |
|---|---|---|---|---|---|
| total | 73.0, 54.2 | 58.7 | 57.4 | 51.1 | 49.4 |
| of which waiting | 5.4, 3.0 | 12.1 | 11.6 | 2.1 | 2.0 |

Sixteen blocks on sixteen threads compute least and lose, since all wait for the slowest thread. The defaults are now 2,2,1 and
4,8,1. The gain of 4,8,1 over 4,4,2 is small, and a later set (52.5 and 44.5, against 46.4) did not confirm it. The price of 2,2,1
is that a million cells use four cores unless the job asks for more blocks.

## The loops
`bench_kernel --block 64 64 64 --blocks 2 --ghosts 1 1 0` on the Xeon, the median of ten alternating best-of-25 times:

| kernel | AVX2: forward, taped, reverse | sum | AVX-512: forward, taped, reverse | sum |
|---|---|---|---|---|
| half a line at a time | 5.0, 7.5, 10.2 | 22.6 | 3.2, 3.1, 6.8 | 13.1 |
| whole lines, so the tape bypasses the cache (632dea1) | 4.8, 4.9, 9.8 | 19.5 | 3.3, 3.3, 7.0 | 13.5 |
| and a loop each for elements and cells (0ae0960) | 4.5, 4.7, 9.5 | 18.7 | 3.1, 3.1, 7.6 | 13.9 |
| and the reverse pass's prefetches shared between them | 4.6, 4.7, 9.3 | 18.5 | 3.1, 3.2, 7.3 | 13.6 |

So AVX2 gained 18%, and AVX-512 on this machine lost 4%. We kept one form for both. It has not been timed on a Zen with AVX-512.

We guessed that the number of instructions mattered, since half of the forward loop's 160 are no arithmetic. It does not: with
`-fno-ivopts` the loop had 196 and was as fast. `-fschedule-insns -fsched-pressure`, `-fno-tree-ter` and `#pragma GCC unroll 2`
changed nothing beyond the noise.

## Tiles on AMD
Zen 3, `bench_kernel`, two runs each:

| KiB that a wavefront spans | 700 | 1024 | 1500 | 2000 | 3000 | 5000 |
|---|---|---|---|---|---|---|
| 64 x 64 x 64, one core | 28.5, 22.7 | 21.2, 22.0 | 20.5, 20.9 | 21.1, 19.4 | 19.4, 19.0 | 17.7, 17.9 |
| 64 x 32 x 128, 16 cores | 66.6, 59.5 | 68.5, 56.4 | 50.9, 57.2 | 51.3, 45.8 | 45.5, 59.0 | 39.2, 43.8 |

At 5 MiB these blocks are one tile, and no row is read twice. The Zen 5 table in [kernel-traffic.md](kernel-traffic.md) has
72 rows, which is what 5 MiB gives there, level with 48. So AMD now gets 5 MiB. Three other runs at 3 MiB on 16 cores took 74 to 82,
which shows how far the host's load moves these figures.

## Routes
Unrolling whole lines, and prefetching both ends into L2, took the routes from 1,746 to 1,376 samples of a profile. A vectorised
hash was not built: a route moves a value in about 2 ns, which is what one core's cache misses allow.

## The predictor between nodes of one host
Without it, four nodes packed in 2.2 instead of 3.0, but took 54.2 in all against 52.7 (and 67.7 against 60.6 with 16 blocks).
One run each shows no gain, so it stays on everywhere.

## What is left
A round of four steps moves 53 fields: 10 forward, 15 taped and 28 in reverse. On 16 cores of the Zen 3 the forward and the reverse
pass both ran at about 48 GB/s by that count, so only less traffic helps there. Longer rounds would cut it, but need larger blocks
than 8 million cells on 16 cores leave. On one core, the kernel alone is already
slower than a third of Devito.

[kernel-loops.md](kernel-loops.md) and [shared-blocks.md](shared-blocks.md) follow this up, with longer rounds and the whole run on tape.
On the Xeon, first touches of memory took 5 to 22% of a run.
