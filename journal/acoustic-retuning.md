# The acoustic gradient, tuned again

This goes on from [acoustic-speed.md](acoustic-speed.md), which left two of nine shapes at 1.5 times Devito's speed, and the worst at 0.6. "Zen 3" is an idle guest
with AVX2. "Zen 4" has AVX-512 and was under a load of 15 to 80, so there two builds ran at once on one core, and we compared their samples.

## The comparison was uneven, both ways
| | favoured | now |
|---|---|---|
| adhex's time had its first touches of memory, 16 to 26% of its samples on Zen 4. Devito's were left out | Devito | both have run before. adhex's first time is given too |
| only adhex had huge pages | adhex | both have |
| Devito's threads were not pinned | adhex | they are |
| adhex's time has loading, hashes and storing the result, and Devito's only its operators and copies | Devito | as it was |
| adhex leaves out cells, and reads repeated planes of the damping from the cache | adhex | as it was. `--dense`, `--spread` and `--rough` take that away |

So part of any better ratio below is no gain of ours.

## One core
The taps take about four fifths of the forward kernel. A prototype of the stepper's wavefront, which was not committed, gave these ns for a cell-step on 96 x 160 x 160 cells of Zen 4:

| | AVX-512 | AVX2 | in the stepper |
|---|---|---|---|
| fetching 2 KiB ahead, as before | 2.5 | 2.7 | |
| **fetching 512 bytes ahead** (56223f1) | 2.2 | 2.3 | 4 to 8% less in both passes |
| that with 25 unrolled taps (86f9d1c) | 2.0 | 2.3 | no gain on AVX-512, and up to 13% more on AVX2 |
| and opposite taps added first, with shifts in the row (662ccee) | 1.8 | 2.3 | 2% less on AVX-512, 1% more on AVX2 |
| and two planes at once | 1.8 | 2.1 | not built |
| two or four rows at once, or columns of 8 rows, with little or no fetching ahead | 2.5 to 3.5 | 2.8 to 4.8 | not built |

Five arrays fetched 2 KiB ahead take a third of the first-level cache, which we suppose drove out the rows that the taps read again. We had expected most from two planes
at once, which halves the lines read along x. It gave under a tenth. We did not find out why the prototype's other gains vanish in the stepper.

## Sixteen threads
Seconds on Zen 3, on a node that had run the job before. Each row changes the first.

| 80^3, 1,000 steps | |
|---|---|
| tiles of at least 1,024 cells and two reaches, so 8 of them; a signal after 4,096 cells | 2.20, 2.25 |
| 4 tiles | 2.96, 2.94 |
| 16 tiles | 1.84, 1.70 |
| **16 tiles and a signal after 2,048 cells** | 1.48, 1.43 |
| a signal after 16,000 cells | 2.71, 3.00 |
| 1 or 8 steps a round | 2.37, 2.33; 2.04, 1.92 |
| 2 or 4 blocks | 2.64 to 2.81 |

| 160^3, 300 steps | |
|---|---|
| steps take turns after 12 planes | 3.08, 3.25 |
| after 32, 4 or **2** | 2.97, 2.98; 2.86, 2.86; 2.71, 2.58 |
| after 4, with a third of the tile | 2.92, 3.01 |
| after 4, with 8 steps a round | 3.55, 3.53 |
| after 4, in 1 or 4 blocks | 2.72, 2.80; 2.58, 2.57 |

The two rows with other signals also took whole stages in turn, which alone changed nothing. Both choices (35d4429) undo earlier ones: rare signals and long turns were
chosen while first touches of memory were still in the times. No bit depends on them. On a machine with more busy threads than cores, 16 tiles wait more
than 8.

## Stencil models and the cardiac engine's lists
Would a wide stencil lose by the cardiac kernel's lists of lines? A first prototype (6b4867e) took one step at a time, with one list for all planes, and found no loss.
The second (28315f8) has the stepper's rounds, tiles and fetching, and checks that both ways agree. A list entry has 18 neighbours in 76 bytes. Planes that are alike share a list, but under a
mask or a cone few are. The medians of 21 rounds, in ns for a cell-step:

| cells | Zen 3, two runs: distances | one list | a list for each plane | Zen 4, AVX-512: distances | one list | a list for each plane |
|---|---|---|---|---|---|---|
| 48^3 | 2.55, 2.61 | 2.60, 2.60 | 2.66, 2.70 | 2.04 | 1.51 | 1.56 |
| 80^3 | 2.74, 2.96 | 2.91, 3.14 | 3.10, 3.36 | 2.22 | 1.84 | 2.07 |
| 120^3 | 2.86, 2.86 | 3.14, 3.19 | 3.39, 3.43 | 2.32 | 1.98 | 2.23 |
| 160^3 | 2.90, 2.96 | 3.15, 3.21 | 3.38, 3.47 | 2.39 | 2.06 | 2.33 |

From 80^3 on, lists lose 6 to 12% on AVX2, and 13 to 20% where planes differ. On AVX-512 they win 14 to 17%, or 3 to 7%. But the lists' loop has paired, fixed taps, which
gained as much with distances in the prototype above, and nothing in the stepper. So stencil models keep their own layout. Only the forward step was timed, and no grid with a mask, where lists would skip more.

## Where that leaves us
[A table](earlier-runs.md#the-acoustic-gradient) has every run. Four of ten shapes reach 1.5 times Devito's speed, three of them narrowly, and one has 1.48. The worst went from 0.6 to 0.8: 80^3 took 1.9 s on this guest,
not the 1.45 of the trial. On one core of Zen 3 nothing moved (15.7 s for 16.1), and the 256^3 jobs were no faster than on the last guest, where Devito was also faster than here.
On one core both programs wait for the same caches, and a long run leaves no cells out. In a small solid, most of a tile's cells pass to another core at every step.

## Not built
Cones at the speed of sound would leave out, on paper, three quarters of the 160^3 job, 40% of 70 x 120 x 110 and 15% of 80^3. But what they drop is not 0. Their mask would have
to be by cells, since groups of 32 depend on the blocks, and a gradient of early arrivals would need a check after the reverse pass, which the band does not have.

The 1000 x 600 sheet takes 14% less on one core in 4 x 1 blocks than in its 4 x 2, and 23% less in one. But a sheet's threads need blocks, so the default stays.
