# The kernel's loops have little left to give

Figures are ns of one core for a cell-step, and three of them are the forward, taped and reverse pass. "Zen 3" is an idle guest with
AVX2, and "Xeon" a guest with AVX-512 under a load of 13 to 75. Every variant here keeps the bits. The switches, and the script that times
them, are in c643a83 and 628da02.

## What bounds it
The Xeon does 5.5 vector operations a nanosecond, and a gradient has 305 for eight cells: a floor of 6.9, against 10.3 measured.
Its forward pass takes 2.3 whether the block is in the cache or not. Only the reverse pass waits, with 4.3 in the cache and 6.0 outside.

We expected Zen 3 to wait for its third-level cache. On one core it does not: a block of 8 x 48 x 8 takes 4.0, 4.2 and 7.5, and a million
cells take 3.8, 4.0 and 8.0. `llvm-mca` 14 blamed a full scheduler, but it also counts each multiply-add twice. Version 19 does not, and
its 87 and 154 cycles for a line are in nearly the measured ratio.

On 16 cores the host decides. Within 100 s, one configuration took between 42 and 88.

## What was kept
| change | gain |
|---|---|
| The prefetch of the taped gates. The compiler had deleted it, since its lambda had no effect; 9% of the reverse pass's samples were on that load | Xeon, reverse: 6.03 to 5.55, and 7.12 to 6.30 for Aliev-Panfilov. A later pair of runs gave only 5.97 to 5.78 |
| The plain prefetch hint, not that for the second level | Zen 3: 15.7 to 16.3, against 15.8 to 16.6. Xeon: 11.25 against 11.18 |
| Assembling and folding a plane at a time | 38 to 32, and 29 to 23, for a cell |

Together that is 0 to 5% of the kernel, depending on the block and the model.
The ratio to Devito on one core went from 2.56 to 2.73, but on another host, so part of
that is the host.

## What lost
Zen 3, 128 x 128 x 64, the median sum of three or four runs. Compare within a column:

| variant | first set | second set |
|---|---|---|
| as it is | 16.3 | 15.8 |
| no prefetch at all | 16.5 | |
| the next strip's tensors prefetched into the first level | 16.3 | |
| half a line down the whole strip, then the other half, to spill less | 16.4 | |
| fluxes before sensitivities, to spill less | | 15.8 |
| the sum along z moved to the cells' loop | | 15.6 |
| the sums along x and z moved there | | 16.5 |
| faces read a row ahead | | 16.9 |
| a loop each for taped and plain steps | | 15.6 |
| `-fno-tree-ter`; `-fschedule-insns`; `-mtune=znver3` | | 15.7; 16.2; 16.3 |
| the sum along z moved, fluxes first, and `-fno-tree-ter` | | 15.3 |

The last row gains 3% there, and lost 1% on the Xeon, so it is not in. One loop for elements and cells gained 1% with AVX-512 and lost 4%
with AVX2. Without any prefetch the Xeon took 18.7 against 11.6.

Tiles of 1.3, 2.5 and 5 MiB, blocks of 64 x 32 x 128 and 64 x 64 x 72, and rounds of 4 and 6 steps took turns six times on 16 cores.
Their medians lay between 51 and 68 and all their ranges overlapped, so no default changed.

## Taping the whole run
This saves a pass, for 2.7 GB a million cells at 256 steps. Zen 3, through `adhex run`, in turns:

| | one recomputation | the whole run on tape |
|---|---|---|
| one core, 128 x 128 x 64 | 18.2, 18.4 | 15.0, 15.0 |
| 16 cores, 256 x 256 x 128 | 45.9, 38.1 | 74.2, 38.3 |

On one core that would pass three times Devito's 47.4. We did not take it. It pays only on memory that the machine has touched before: the
74.2 was the first use of those pages. And a real run of 4,000 steps would need 43 GB a million cells, so only the benchmark would gain.
A small fit would gain too, since it touches its tape once for many gradients. That is not built.

## Counted, and not built
A round moves 53 fields. Folding into the two conductivities inside the wavefront would save 5, and building the tensors from four
numbers a cell would save 6. Both add arithmetic, which already bounds one core, and both change bits, so that saved jobs could
not go on. One pass for a recomputed and a reversed round would save 6, but those two now hide each other's exchange.

Skipping tiles at rest is not built either. We expect little of it while fronts travel, since diffusion soon leaves no exact zero near them.
