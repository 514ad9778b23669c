# Awkward jobs: wide adjoints, receivers, thin slabs and dear cells

Earlier tuning used thick slabs and hearts with cheap cells. Four other kinds of job were known to be slow for their size, and none had been timed since 0.4.0. A model timed them with `bench/awkward_jobs.py`, and then worked on the worst first.

Times are a result's seconds on idle Zen 3 guests with AVX2, unless they say otherwise. One job's runs there differ by up to a half. "Before" is 8b3b0c45 and "after" is 300bd7df, in turns, on shapes and seeds that no choice was made on.

| gap | target | before | after |
|---|---|---|---|
| an acoustic gradient, in times Devito's speed | 1 | not timed; its jobs took up to 1.17 times as long | **missed:** 0.5 to 0.9 in six cases, and 4.1 in one |
| receivers between cells, over those on cells | 1.5 | 1.3 to 11 | 1.1 to 1.5 |
| a slab that is thin in z, over one that is thin in x | 1.5 | 1.1 to 1.9 | 1.1 to 1.4, but **1.9 with two layers** |
| ten Tusscher under a mask | none | computes 0.74 | the same cells, 1.09 times as fast |

## Everyday jobs have not moved
`bench/everyday_jobs.py` ran once on 8 threads, with only the acoustic changes below. None of the gains on large hearts reaches these small, solid jobs.

| job | command: 0.5.0, then | Python: 0.5.0, then |
|---|---|---|
| `tiny` | 0.18, 0.21 | 0.09, 0.11 |
| `small` | 0.80, 0.80 | 0.68, 0.68 |
| `sheet` | 1.34, 1.33 | 1.09, 1.10 |
| `forward` | 2.88, 3.05 | 2.58, 2.71 |
| `fit` | 25.7, 26.9 | 25.4, 27.8 |
| `sheet-fit` | 4.19, 3.97 | 3.95, 4.03 |

## Receivers between cells
Each had a table of 512 corners, which every pass went through one by one, recomputations too. Its shares are products of one factor for each axis. So it is now eight *patches* of 8 x 8 cells, one in each plane, whose rows are vectors (5ce9806f).

A patch may lie across two threads' tiles. It is read as a whole once its last cell is computed, since the step that overwrites it trails by more than its length. Its seeds can't wait like that, so each tile adds to its own cache lines.
The sum has a new order, which the reference follows, so traces between cells moved in their last bits. The seeds' terms kept theirs.

| 105 x 95 x 100, 200 steps, 4 threads | before: on cells | between | after: on cells | between |
|---|---|---|---|---|
| 1,000 receivers | 2.44, 2.31, 2.70 | 2.84, 3.29, 3.08 | 2.03, 2.07, 1.92 | 2.14, 2.73, 2.33 |
| 4,000 | 2.86, 4.86, 2.45 | 6.46, 5.98, 4.63 | 2.59, 2.50, 1.93 | 2.71, 2.97, 2.30 |
| 10,000 | 2.46, 2.77, 2.19 | 11.76, 10.65, 9.06 | 3.32, 2.00, 1.82 | 4.25, 3.00, 2.53 |
| 10,000, in a forward job | 0.60, 0.44, 0.46 | 5.08, 5.31, 5.57 | 0.44, 0.55, 0.61 | 0.81, 0.79, 0.97 |

The medians reach 1.5 at one receiver for each 100 cells, where the patches cover the grid five times. More receivers than that will pass it.

## The wide adjoint
We had feared a fifth of Devito's speed, and it was about a half. The reverse pass had over half of the samples, and its gather half of those.

### What was kept
A tap took 11 operations, of which 8 were additions. If a sum starts from an *anchor* that is larger than anything it can become, the difference of two partial sums is exact. A fused product then gives what was lost, and a tap takes 5.
Finding each cell's anchor takes one or two more (f070ea7f). That commit also spares the first term of each pointwise sum its addition to 0, and fetches the errors' arrays ahead.
No digit is given up. In 30 new seeds of `tests/models/cancelling_jobs.py`, the worst gradient was 1.6e-15 from the reference, as before.

| `bench_kernel --model acoustic`, 70 x 120 x 110, one run each | reverse, ns for a cell-step |
|---|---|
| before | 20.8 |
| anchors | 18.7 |
| and the errors fetched ahead | 17.3 |
| and the windows fetched ahead (d276307a) | 17.8 |
| and the windows fetched before they are written | 18.9 |
| the kept three, with steps that take turns after 1 or 8 planes | 17.6, 17.4 |
| the same with tiles of a half or a quarter of the size | 19.7 to 28.3, while the guest also slowed |

Fetching the windows loses a little on one thread, and is kept for a crowded cache. On 16 threads it took 190 x 170 x 150 from 5.00 and 4.81 s to 3.73 and 3.89, and 160^3 from 7.19 and 4.77 to 6.00 and 4.84.

| a whole gradient | before | after |
|---|---|---|
| 75 x 85 x 95, 150 steps, one thread | 2.64, 2.55, 2.69 | 2.21, 2.25, 2.29 |
| 150 x 170 x 140, 200 steps, 16 threads | 3.20, 3.49, 3.19 | 2.97, 3.42, 3.13 |

[The manual](../docs/performance.md#against-peers) has the runs against Devito.

### Why Devito's speed is out of reach
On one core Devito takes 13.3 ns for a cell-step, and we take 22.9. Our two forward passes take 6 to 8, which would leave about 6 for the reverse pass.
By our count, each vector of that pass has about 260 operations, where a forward step has 45. At four a cycle and 3 GHz they take 5.4 ns by themselves. It also moves about 55 cache lines where a forward step moves 20, since a cell has two doubles in each of four arrays and the taps read two windows.
Its time is near the sum of those two costs, and not the larger one. We had guessed that the arithmetic was all of it. A wrong kernel with only 2 operations a tap still took 0.82 to 0.84 of the old time, in one run each on a busy Zen 5. Neither it nor the table's losers were committed, since each differs by a constant or a few lines.

On 16 threads, 38 to 53% of the time is waiting. A block's tiles form a chain, which has its slowest thread's pace. Smaller blocks wait less, and spend most of that gain on ghosts:

| blocks, steps a round | 160^3 | of which waiting | 190 x 170 x 150 |
|---|---|---|---|
| the default, 4 | 6.00, 4.84 | 2.47, 2.18 | 3.73, 3.89 |
| 4 x 2 x 1, 2 | 4.02, 4.61 | 0.99, 1.20 | 3.36, 3.98 |
| 4 x 4 x 1, 2 | 4.66, 4.86 | 0.63, 0.66 | 3.78, 4.44 |

For 80^3, six other choices of blocks, rounds and turns took 3.2 to 4.5 s, against 3.0 and 3.4. So the default stays.

### Designs that were weighed on paper only
| design | operations for 25 taps | why not |
|---|---|---|
| one fixed-point grid for a block, on which taps of equal weight add exactly | 65, for 175 | A cell far below the block's largest has plain digits, as behind heavy damping |
| values split into 20 leading bits and a rest | about 55 | The sums are inexact beside a node of the wave, and gain only 20 bits elsewhere |
| an anchor guessed from seven taps | 140 | It is inexact beside a spike |
| a plain adjoint, checked by a tangent run | 25, and a further pass | The pass costs much of the gain, and its own rounding would cause reruns |
| a plain adjoint beside a float one, which is fed random errors of a rounding's size | about 40 | It would see the travelling errors that [the last estimate](bugs/grain-2.md) missed, but is still an estimate. It is the only design here that might come near Devito |

## Slabs that are thin in z
The kernel's lines are 8 cells along z, so we expected empty lanes to be the whole loss. Much of it was the default blocks. Their sides are long only along z, so such a slab had two to three times as many as one that is thin in x.
With up to 24 layers it now gets sides of 128, if that leaves six blocks (1dba2ce6). Sides of 64 x 128 gained less, and 64 x 256 about as much.

These are the user's processor seconds of one thread, with that change alone. A row's three programs ran at once on one core of a busy Zen 5.

| shape | thin in x | thin in z, old blocks | new blocks |
|---|---|---|---|
| 2 x 640 x 590 | 4.32, 4.29, 4.26 | 7.32, 9.12, 8.68 | 4.91, 5.96, 5.65 |
| 4 x 470 x 520 | 3.41, 5.37, 5.40 | 6.47, 8.21, 7.97 | 4.50, 6.26, 5.90 |
| 9 x 330 x 370 | 5.89, 4.92, 7.09 | 8.62, 6.53, 9.84 | 6.75, 5.22, 8.09 |
| 14 x 290 x 310, whose blocks are the same | 8.20, 7.58, 7.55 | 8.43, 8.06, 7.90 | 8.50, 8.06, 7.92 |

The clock on 4 threads shows less. There the slab that is thin in x gained about as much, from other changes or by chance, so the ratio did not move:

| layers | before: thin in x | thin in z | after: thin in x | thin in z |
|---|---|---|---|---|
| 2 | 1.36, 1.07, 1.77 | 2.58, 2.99, 2.41 | 1.28, 1.17, 1.25 | 2.25, 2.57, 2.37 |
| 4 | 1.72, 1.53, 1.80 | 2.55, 2.19, 2.25 | 1.31, 1.48, 1.48 | 1.95, 2.11, 1.69 |
| 9 | 2.42, 2.53, 2.66 | 3.57, 4.53, 3.00 | 2.53, 2.03, 1.97 | 3.37, 2.92, 2.34 |
| 14 | 2.96, 3.80, 3.09 | 3.29, 3.37, 2.64 | 3.29, 3.38, 2.27 | 3.76, 3.94, 2.61 |

On 32 threads, 11 layers took 1.69, 1.67 and 1.65 s before, and 1.65, 1.64 and 1.58 after. The 2.6 to 4.3 of 0.3.0 was not seen again. An acoustic slab was no slower along z, in single runs on the busy machine.

Two layers fill a quarter of each line. Only other axes would mend that, and we built neither way. In the kernel alone, each run of a ghost or a checkpoint would be one cell long. In the job's set-up, every reader and writer of coordinates, fibres and arrays would have to follow.

## Ten Tusscher under a mask
Its tiles still [can't freeze under a mask](sleeping-tiles.md), so a shell of 279,000 cells computes 0.74 of its cell-steps, as the heart did. We did not try a new rule, which would need a new bound.

One step between exchanges is no loss. These are single runs of 2,000 steps on 16 threads:

| blocks, steps a round | seconds | packing | waiting |
|---|---|---|---|
| 3 x 3 x 1, the old default, 1 | 21.0 | 0.2 | 5.3 |
| the same, 2 | 20.7 | 0.6 | 4.8 |
| the same, 4 | 28.1 | 0.9 | 8.0 |
| one block, 1 | 22.9 | 0 | 8.5 |
| 4 x 4 x 1, 1 | 17.3 | 0.3 | 3.1 |
| 4 x 4 x 2, 1 | 17.4 | 0.6 | 2.2 |

So a model with one step a round now asks for 16 blocks, and 32 under a mask (1dba2ce6). With AVX2, a large model also passes over the half of a line that has no tissue (3e08ce5a).
That alone took the three passes from 297, 298 and 297 ns to 272, 279 and 275, with `bench_kernel --wall 12` on one shared core of the Zen 5.

Both together took another shell from 12.19, 11.96 and 11.99 s to 11.19, 10.99 and 10.93. So its 36 blocks, for 12, added little or nothing on 16 threads. More threads were not timed.
