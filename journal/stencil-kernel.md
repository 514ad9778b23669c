# The stencil kernel

This is its first version. [acoustic-speed.md](acoustic-speed.md) goes on from here.

## The problem
An author gives weights and a pointwise step. The gradient should cost no more than Devito's, whose code is generated for the one
equation. All times below are for the acoustic model on a machine that other work kept at a load of 30 to 100, so variants were
compared by `perf`'s samples, where possible in runs side by side.

## The design
- **Taps are data.** A block lies in padded planes, so a tap is one distance in memory and a plane is a plain line of cells. A bit for
  each cell covers walls, masks and a round's shrinking box alike. One loop then serves any radius, sheets and stencils with no
  symmetry. We did not build taps that are fixed at compile time, having estimated that memory would be the limit.
- **The tape holds slopes.** A recorded step stores its derivatives by the wanted parameters, and its inputs only if it is not linear.
  For the speed of sound we believed that to be one double for each cell and step. It was two, until [later](acoustic-speed.md).
- **The second state is p[n] - p[n-1]**, not p[n-1], because it changes in place. The damping is a backward difference, which needs no
  division.

## What was tried
Milliseconds for a gradient on 160^3 cells and 60 steps, in one block. Rows between two rules ran side by side.

| version | forward and recomputed | reverse, pointwise | gather |
|---|---|---|---|
| fetching 2 KB ahead (cc048fb) | 2134, 2328 | 1353, 1352 | 518, 509 |
| fetching the next plane during the gather (a3b9ffa) | 2041, 2187 | 541, 645 | 1150, 1202 |
| | | | |
| one step at a time (cc048fb) | 2493 | 1301 | 561 |
| a wavefront of 2 steps (15124e2) | 1923 | 1241 | 627 |
| of 4 steps | 1684 | 1153 | 672 |
| of 6 steps | 1720 | 1153 | 783 |

The gather works in the cache, so we thought that it could hide the next plane's reads. The wait only moved, and that version was
taken out. The wavefront saves about a third of the forward time but little in reverse. Our guess is that the reverse pass's five
arrays and its windows overflow the second-level cache. Its copies of the seams between tiles cost another 200 to 330 ms. In 16 blocks
of 40 x 40 x 160, two steps a round were slower than one in every part, so one stays the default.

## What the compiler did
- A `const` tuple of duals stayed on the stack, and was copied there in halves. Without `const`, the reverse loop's vector accesses to
  the stack fell from 21 to 3. Its time did not change.
- GCC dropped the lambdas that only prefetched, so the first row above lacked the fetches of states and parameters. Restoring them
  (e650e8c) changed nothing that we could measure. Prefetching has not been shown to help here at all.

## Against Devito
| | adhex | Devito |
|---|---|---|
| 160^3, 300 steps, one core, one step at a time | 20.1, 25.1, 28.4 s | 17.8, 18.6, 18.9 s |
| the same with a wavefront of 4 | 23.9, 28.6, 19.3 s | 24.2, 29.5, 35.7 s |
| 256^3, 100 steps, 16 threads | 30.5, 39.9, 40.3 s | 19.6, 26.6, 20.1 s |

On that busy machine the aim seemed met on one core, with processor times of 25.0 and 24.0 s, and missed on 16. Devito keeps the whole wavefield
and makes two passes; adhex makes three, over blocks with 27% of ghosts. Its times also include first touching its memory, which was a
third of all samples in a shorter run on 16 threads. Devito's own allocation, 12 and 21 s, is left out.
With Devito's threads left to spin, a first run on 16 gave no row within 100 s; the one above had
`OMP_WAIT_POLICY=passive`.

## Default blocks
The heart's default cut these grids into cubes. On the busy Xeon, in seconds:

| job | blocks | whole job | packing ghosts, summed over threads |
|---|---|---|---|
| 160^3, 300 steps, one thread, side by side | 3 x 3 x 3, the old default | 45.6 | 9.8 |
| | 3 x 3 x 1 | 36.2 | 5.1 |
| | 4 x 4 x 1 | 32.6 | 6.2 |
| | one block, 4 steps a round | 26.7 | 0 |
| 256^3, 100 steps, 16 threads, in turn | 4 x 4 x 4, the old default | 13.4, 9.8 | 27.0, 29.2 |
| | 4 x 4 x 1 | 8.5, 7.9 | 10.0, 9.9 |

So a wide stencil now gets columns (104c2a9). One block is better still on one core, but the partition may not depend on the cluster.

## On an idle machine
The level result on one core did not hold. On an idle Zen 3 guest, with AVX2 only:

| | adhex | Devito |
|---|---|---|
| 160^3, one core, default blocks | 37.4, 30.3, 28.6 s | 16.4, 17.8, 15.9 s |
| the same in one block, with a wavefront of 4 | 30.0, 21.0, 24.7 s | 15.3, 15.3, 17.4 s |
| 256^3, 16 threads, default blocks | 7.9, 8.6, 6.9 s | 4.3, 4.4, 3.8 s |

An earlier guest, whose run was cut short and of which one pair each was kept, gave 23.2 against 14.5 s for the first row and 19.4
against 14.5 s for the second. The aim is missed on one core and on 16. We did not shrink the memory that a job first touches: the
schedule is already the smallest that computes no step more than twice.
