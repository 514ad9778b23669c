# The acoustic gradient against Devito

"Xeon" is a guest with AVX-512 under a load of 15 to 100, where kernels were compared by the least of many alternating runs. "EPYC"
is an idle guest with 512 KiB of L2 a core, which we had for one sitting. Kernels are in ns for a cell-step, and jobs in seconds.
The figures against Devito are in [a table](earlier-runs.md#the-acoustic-gradient).

## The problem
The gradient took 1.8 times as long as Devito's. On the Xeon, 160^3 cells and 300 steps took 32 s on one core, and Devito 17. A
profile gave 29% to the two forward passes, 28% to the reverse pass, 22% to ghosts and hashes, and 10% to first touches of memory.

Part of the gap was the comparison. Devito kept every step in 13.6 GB and made two passes, while adhex took about 2 GB and made
three. The benchmark now also runs Devito with adhex's schedule, which takes it 1.3 to 1.7 times as long. Both are reported. That
part of the better ratio is no gain of ours.

On the EPYC, adhex alone:

| | before (fec367b) | after (edf0e0d) |
|---|---|---|
| 160^3, one core | 22.4, 22.8, 31.0 | 18.3, 18.2, 17.5, 23.3 |
| 256^3, 16 threads | 8.4, 6.3, 5.4, 5.1, 6.6, 6.8 | 8.4, 5.2, 4.8, 4.5, 4.7, 4.9, 4.9, 5.9 |

## The tape held each slope twice
With `rise = p[n] - p[n-1]`, both next states depend on the speed, and the tape has a line for each state that does.

| option | cost |
|---|---|
| derive which inputs the slopes need, and tape those | a third number type, which every mathematical function must then support |
| find equal slopes by probing | unsound for a step that branches |
| `p[n-1]` as the second state | one line, but it takes differences of nearly equal numbers |
| `rise / (speed dt)^2` as the second state | one line, and new last bits |

We weighed the first three on paper and took the last. The loss of the 160^3 job kept all 16 digits. The engine still gives another
model's author no help here but a sentence in the manual.

## The kernel
The reverse pass's pointwise part waits for memory and its gather for arithmetic, so they now alternate every 32 cells. Arrays start
at different places in a page. With the shorter tape (all in c28609e), one block of 160^3 on the Xeon went from 2.9, 3.0 and 5.5 for
the forward, taped and reverse pass to 2.6, 2.5 and 3.5. We did not time the three changes apart.

We guessed that taps which are data cost too much. In a prototype within the L2 cache, fixed taps did take 1.2 against 1.7. On a real
block nothing of that was left, since the caches set the pace. None of these variants was committed:

| 96 x 160 x 160, four steps a round, sum of the three passes | AVX-512 | AVX2 |
|---|---|---|
| as it is | 9.3 | 11.1 |
| 25 fixed taps, with shifts in place of unaligned loads on AVX-512 | 10.0 | 10.6 |
| no prefetching | 9.6 | 10.8 |
| tiles 1.7 times as long | 9.5 | |

## Time tiling gains little at radius 4
Four steps keep some 17 planes of five arrays in flight, which no L2 holds. On the Xeon, with tiles of 8,000 cells, steps that took
turns at every plane gave 14.7, at every 8 planes 10.3, and at every 32 planes 9.8. One step a round gave 8.6. Only under a load
of 77 did four steps win, by 11.2 to 13.5. AMD's steps first took turns at every 2 planes, a guess from the
cardiac kernel's tiles, and now do at every 12.

By counting words we expected four steps a round in large blocks to halve the time on the EPYC's 16 threads. It did not:

| blocks, steps a round | 256^3, 16 threads | 160^3, 16 threads | 160^3, one core |
|---|---|---|---|
| 4 x 4 x 1, 1 (the old default) | 4.8, 4.8, 5.1 | 4.4, 4.7, 4.6 | |
| 4 x 4 x 1, 2 | 4.8, 5.1, 4.9 | | |
| 4 x 4 x 1, 4 | 5.9, 6.0, 5.8 | | |
| 4 x 2 x 1, 2 | 4.8, 5.0, 4.9 | 4.3, 4.4, 4.4 | |
| 4 x 2 x 1, 4 (the default for 256^3) | 4.9, 4.9, 5.9 | 5.0, 4.9, 5.1 | |
| 2 x 2 x 1, 4 | 5.0, 5.2, 5.4 | 4.3, 4.4, 4.4 | 20.9 |
| 2 x 1 x 1, 4 (the default for 160^3) | | 3.7, 3.8, 3.6 | 23.3, and 17.5 to 18.3 before |
| 2 x 1 x 1, 2 | | | 17.6 |

So large blocks gain on 160^3 and nothing on 256^3. There, what they save in ghosts they lose in threads that wait. We keep them
because packing on one core fell from 3.0 to 1.1 s. The price is that a grid spreads over fewer nodes by default.

## Threads that share a block
Large blocks need [relays](shared-blocks.md) to use a node's cores. At first each tile signalled after every plane. That was fine
for large planes, but 80^3 cells on the EPYC's 16 threads took 7.0 s, four times Devito's time and twice that of 2 x 2 x 1 blocks,
with 92 of 108 thread-seconds spent waiting. Tiles now signal after 16,384 cells (d5e05bc). On the Xeon, in one run each, that took
100^3 from 0.91 to 0.63 s, and 64^3 from 0.84 to 0.78; the first version's blocks took 0.97 and 1.14. The EPYC has not run it.

Relays suffer when a machine has more busy threads than cores. At a load of about 60, the 256^3 job on 16 threads took 18.9 s in 8
blocks and 9.7 s in 16, in one run each.

## Smaller things
- Routes fetched ahead only at the start of a run, which suits the cardiac kernel's runs of 8. Fetching within long runs (db0f567) took
  reading and writing a row from 2.2 to 1.4 ns a value, and left runs of 8 at 1.2 to 1.3.
- A parameter's plane that repeats the last is read from there. With a damping that has no such planes, the 256^3 job took 1.26 times
  Devito's time with checkpoints, and otherwise 1.1 times.
- A sheet of 1000 x 600 on one core of the Xeon took 3.4 s in 40 blocks and 2.2 s in 8, so sheets get larger blocks too.

## Leaving cells out
| option | what it leaves out | what it risks |
|---|---|---|
| exact cones (c513508) | cells that no source can have reached, or that can reach no receiver, at 4 cells a step | nothing: all that it drops is multiplied by an exact 0 |
| cones at the speed of sound, with a margin | about three quarters of the 160^3 job, on paper | a receiver ahead of the first arrival, or behind heavy damping, records only what was dropped |
| the heart's band | the same, by watching amplitudes | that too, and a wave never freezes |

Traces must keep 1e-12 of their own size, however small that is. The last two would need a check at run time, a dense rerun, and a reference that leaves out
the same cells. We built only the first. A wave travels 0.36 cells a step in our jobs, so it gives away much: 80^3 over 1,000 steps saves a few per cent.

A recomputed state must have the first sweep's hash, also where it no longer matters. So cells that have left the receivers' cone are set to 0 in both arrays.
`tests/models/test_cones.py` compares digests with a dense run, and arrays with the reference, with receivers at the cone's edge. 60 seeds passed. With either cone
one step narrower, all 6 of the default seeds failed.

At first the cones gained nothing on 16 threads (160^3: 3.4 to 3.6 s, and 3.4 to 4.6 at dd6227b), since the threads were waiting anyway.

## Threads that slept
The rarer signals above did not help the EPYC: 80^3 still took 5.3 to 6.9 s, with 11 thread-seconds of work. About 6 ms were lost in each round, of whatever size,
which is the scale of the system's scheduler and not of a cache. We guess that a guest wakes a sleeper on its waker's core; we did not trace it.
Threads that share a block now poll for 3 ms first (e79214c). Seconds on 16 threads:

| | 80^3, 1,000 steps | 160^3, 300 steps | a heart of 65 x 63 x 33 |
|---|---|---|---|
| sleeping after 0.5 ms, and between rounds at once | 5.9, 5.9, 5.7 | 3.8, 4.2, 3.7 | 2.4, 2.5, 2.2 |
| polling | 2.9, 3.0, 3.2 | 3.4, 3.5, 3.0 | 1.7, 1.8, 1.6 |
| and turns of 12 planes; for 80^3 a signal after 4,000 cells | 2.2, 2.6, 2.7 | 3.2, 3.2, 3.2 | |
| in 2 x 1 x 1 blocks, or for 160^3 in 4 x 1 x 1 | 2.5, 2.6, 2.6 | 3.5, 4.1, 3.8 | |
| 4 x 4 x 1 blocks and one step a round, without polling, on another guest | 2.5, 2.6, 2.9 | | |

So the default blocks stay. On a machine under a load of 130, polling left the wall time about the same and took a quarter to a half more processor time.

On one core, turns of 2, 12 or 32 planes and tiles of half the size all gave 6.0 to 6.6 s for 70 x 120 x 110. A profile has most of the kernel's time at the first load of each tap's
cache line. Stepping two planes at once would halve those along x, and was not tried.

## Where that left us
The aim was 1.5 times the speed of Devito with checkpoints, on each of nine shapes. At 49f420d two meet it (1.57 and 4.5), and both by leaving out three quarters of the cells or more. One has 1.48, four
have 1.0 to 1.3, and two are slower than Devito. So is a tenth job, with receivers all over the grid, in its one run. [acoustic-retuning.md](acoustic-retuning.md) goes on from there. These were the earlier ones, on another guest:

| `--shape`, `--steps` | threads | adhex | Devito, checkpoints | Devito, every step |
|---|---|---|---|---|
| 160^3, 300 | 1 | 18.3, 18.2, 17.5 (2.4 GB) | 18.6, 19.0, 19.6 (2.6 GB) | 13.9, 13.0, 13.2 (13.6 GB) |
| 160^3, 300 | 16 | 3.8, 3.7, 3.8 | 4.1, 4.0, 4.2 | 3.0, 2.9, 3.1 |
| 256^3, 100 | 16 | 8.4, 5.2, 4.8, 4.5, 4.7 (7.7 GB) | 4.3, 4.4, 4.2, 4.3, 4.4 (6.1 GB) | 3.3, 3.2, 3.1, 3.3, 3.3 (17.9 GB) |
| 256^3, 100, `--rough` | 16 | 6.2, 6.4, 6.7 | 5.0, 5.1, 5.2 | 3.7, 3.9, 3.7 |
| 310 x 130 x 90, 400 | 16 | 4.5, 4.6, 4.5 (2.3 GB) | 5.4, 5.2, 5.1 (2.7 GB) | 3.9, 3.7, 3.7 (16.6 GB) |
| 70 x 120 x 110, 500, `--rough` | 1 | 6.1, 6.2, 6.0 (0.6 GB) | 8.1, 7.9, 8.1 (0.9 GB) | 5.4, 5.4, 5.5 (6.0 GB) |
| 80^3, 1000 | 16 | 6.9, 7.2, 7.0 (0.5 GB) | 1.7, 1.8, 1.8 (0.7 GB) | 1.0, 1.0, 1.0 (7.2 GB) |
| 2000 x 1500, 400 | 16 | 1.8, 1.7, 1.7 (2.1 GB) | 3.8, 3.7, 3.6 (1.6 GB) | 2.7, 2.6, 2.5 (10.0 GB) |
| 1000 x 600, 400 | 1 | 2.5, 2.7, 2.6 (0.4 GB) | 3.0, 1.6, 1.7 (0.3 GB) | 2.1, 1.1, 1.1 (2.1 GB) |

## What is left
Taping a whole run would save the third pass, as it does for Devito. But a first touch cost up to 2.2 s a GB on the Xeon, against
0.3 s to compute a GB of tape again, so it could pay only in a fit. A sheet is one plane, so its tiles can overlap only by their
steps. Small sheets on one core and small solids on many are the worst cases.
