# Fewer instructions gave the kernel a tenth at most

## The problem
The cardiac kernel is most of a job on one machine. A gradient has some 650 instructions for eight cells, of which 291 are vector
operations, so we hoped that removing the rest would give much of a factor 1.35. It gave 1.04 to 1.10.

## How it was measured
The machine was a Zen 5 guest at 3.6 GHz with no counters, under a load of 90 to 250 on 32 cores. Two runs of one program differed by up to
1.5 times. So each variant was linked with `bench/kernel` into a library of its own, one process loaded them all, and they took each round in
a shuffled order. A gain is the median ratio of the thread's time, over 24 to 130 rounds. Copies of one variant agreed within 2%,
and within 3.5% at worst, so smaller gains mean nothing. A checksum of the accumulators showed whether a variant kept the bits.

Unless noted, a block has 40 x 96 x 72 or 48 x 128 x 72 cells, planar fibres, a moving band, rounds of 8, and AVX-512.
Three figures are the forward, taped and reverse pass.

## The roofline
A core did 2 multiply-adds and 2 additions a cycle, and took in at most 6.2 no-ops. A shift of lanes has a latency of 5 cycles, and a division takes 4 cycles of its unit.
These are cycles for a line, before the changes:

| | forward | reverse |
|---|---|---|
| vector operations, 4 a cycle | 21 | 36 |
| instructions, 6.2 a cycle | 33 | 50 |
| lines that enter the first-level cache, if all came from the third at an assumed 32 bytes a cycle | 17 | 32 |
| measured, at the quietest times | 47 | 93 |
| the same after the changes | 43 | 84 |

No single thing binds. These bounds give wrong results:

| without | gain |
|---|---|
| any miss of the tensors and their accumulators | 1.07, 1.09, 1.14 |
| the cell model, forward | 1.05, 1.06 |
| the carries along y in memory | 1.02, 1.04, 0.99 |
| the test for crossings | 1.03, 1.03 |
| any miss of the carries along x | 0.99, 1.02, 1.00 |
| all of these, the stimulus's test and the next plane's prefetch | 1.33, 1.33, 1.16 |

## What was kept
Each keeps the digest.

| change | its gain alone |
|---|---|
| Strips work on their shared carries in place, and copy none (9b13efa0) | 1.03, 1.03, 1.04 |
| and fetch the next slice's (the same commit) | together 1.02, 1.04, 1.07 |
| The reverse pass skips a settled switch's derivative (aa064f30) | reverse 1.04 |
| A function for each case of the forward loop, with running addresses and no batches (d0271abc) | 1.06, 1.06 |
| Batches of 256 lines for 64 (the same commit) | reverse 1.04 |
| No prefetch of the carries along x (the same commit) | 1.01, 1.02, 1.00, which is noise |
| Ten Tusscher's gates are not fetched with the next plane (9786d62c); 48^3 cells, k = 1 | 1.09, 1.10, 1.00 |

The zeros that a settled switch's derivative adds can change the sign of a zero adjoint. Whether a vector skips them depends on its
width, so both ways now add +0. We reasoned this, and did not see it happen.

All together, for a whole gradient of Mitchell-Schaeffer:

| block | gain |
|---|---|
| planar fibres, banded | 1.10 |
| general fibres, banded, ghosts all round, k = 4 | 1.05 |
| a curved wall, dense | 1.04 |
| a sheet of 512 x 512 | 1.08 |
| 48^3, dense, k = 2 | 1.05 |
| planar and banded, with AVX2 | 1.04, nearly all in reverse |

An idle Zen 3, which has only AVX2, ran `adhex bench larchmont --shape 256 128 128 --blocks 2 1 2 --threads 4` in turns. Before these changes
(04cf78a7) it took 47.2, 48.9 and 48.8 s, and after them 46.7, 45.7 and 47.0 s, with the same digest. That is 1.04, and the ranges barely part.

**Against 0.3.0 that job is still slower there,** where the aim was 1.35 times as fast. The checks for flipped bits cost AVX2 about 6%.
These are seconds on the Zen 3, in turns. Nothing was timed on an idle machine with AVX-512, or beside Devito.

| job | 0.3.0 | 34cc6e51 | speed |
|---|---|---|---|
| that job | 44.7, 46.1, 43.7 | 48.6, 46.9, 44.9 | 0.95 |
| 128 x 128 x 64 cells, dense, 256 steps, one thread | 5.03, 5.21, 5.10 | 5.63, 5.38, 5.30 | 0.95 |

## What failed
The first two and the taller strips are in 91e45943, behind macros. The others were edits of a line or two, or a throwaway loop for one form.

| idea | gain |
|---|---|
| one loop for elements and cells in reverse | reverse 0.92; 0.94 with general fibres |
| the sums along z and x a line late, to shorten the chains | 1.02, 1.03, 0.79 |
| a forward loop by hand with no prefetch within the list | 1.02, 1.03 |
| that loop with those prefetches | 1.06, 1.10, so the product's own loop was brought near that |
| that loop pipelined in three ways, or unrolled | at most 1.03 more without the prefetches, and nothing with them |
| unrolling the product's loops | 0.99, 1.01, 1.02 |
| elements and cells in two loops, forward | 0.98, 1.02 |
| no prefetch within the list; of the next plane; neither | 0.98; 0.95; 0.86 |
| more prefetches in the reverse loop for cells, three ways | 0.99 |
| batches of 128 or 1,024 lines, against 256 | reverse 0.98, 1.00 |
| `-mtune=znver3` | 0.98; with AVX2 0.99 |
| AVX2: batches of 16, 32 or 64 lines, against 8 | 0.99, 0.96, 0.93 |
| AVX2: no switch, masks or test for crossings in a line that is wholly at rest or excited; a bound, timed later beside the product on one core | 1.04, 1.04, so 1.02 in all |
| AVX2: a loop each for taped and plain steps | 1.03, but so did the unchanged reverse pass |

Our wrong guesses: that a line's chain of 70 cycles was the limit, which pipelining should then have lifted; and that the list was dear.
A loop for wholly awake rows would save about 7 index loads of 140 instructions, while dropping some 60 gave 1.03. We counted that loop, and did not build it.

## What to try next
1. **Taller strips where few threads run.** A span of 4 MiB for 2 gave 1.02, 1.06, 1.06 and 1.04 on four solid blocks here, and 0.96 on a sheet. One strip for a whole block gave 1.06 over
   that. On the Zen 3 the job above took 45.5, 45.3 and 47.2 s with 4 MiB, but 32 threads of `bench_kernel` took 42.3 to 43.3 ns, against 37.8 to 41.4.
   So the span must follow the machine's busy threads, which a wavefront does not know yet. [A later trial](slabs.md#wrong-guesses) found no gain on four threads.
2. **Fewer cell-steps.** The recomputation is a quarter of the kernel. A block of 64 cells that is cut along z computes 9 lines for 8. Either is worth more than what is left in the loops.
3. **The tensors' misses,** at most 1.11 in all, together with taller strips.
4. **AVX2's parities of the accumulators.** They are 16 XORs and several spills, of 260 instructions in the elements' reverse loop. Noting only a round's first and last values would
   remove most, but would miss a flip between two steps. We left them.
5. The test for rounding the voltage is still in the forward loop. Without it nothing changed beyond noise.
