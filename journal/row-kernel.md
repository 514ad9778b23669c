# Rows: a kernel that steps only the band

## The problem
Over half of a gradient's cell-steps can't reach the result, and a mask of 8^3 tiles can leave them out. The [pencil kernel](kernel-layout.md)
could not skip tiles cheaply: a short stretch of memory costs about 150 ns to start, prefetched or not, and a pencil's awake runs are short.

## The layout
A prototype tried the layouts under a mask, with no blocks or ledger: 256 x 128 x 128 cells, 16 steps at mid-run, four threads of a busy
Zen 5. A figure is twice the taped pass plus the reverse one, over that of the first row. It is the median of 15 to 25 pairs, good to 0.05.

| choice | time |
|---|---|
| **rows, and one flat loop over a list of a plane's awake lines; k = 8** | **1** |
| pencils, with awake runs along y | 1.44 |
| bricks of 8^3 | 1.56 |
| k = 1, 2, 4, 16 | 2.76, 1.75, 1.14, 1.01 |
| a mask of 16 x 8 x 8, 8 x 8 x 32, 16^3, 32^3 | 1.02, 1.02, 1.06, 1.19 |
| 2 or 4 planes at a time, to stay in the second-level cache | 1.05, 1.10 |
| gates stepped ahead of the front too | 1.09 |
| the tape written by plain stores | 1.19 |
| no prefetch of the next plane, none within the list, neither | 1.11, 1.08, 1.36 |
| tensors of 4 numbers, for fibres in a plane | 0.81 |

So the mask stays on tiles, but nothing is stored or stepped by tile (484b700). One thread took 4.7 ns with all data in the second-level
cache, and 8.1 from memory. Fewer bytes pay, and fewer operations hardly do.

The product differs from the prototype in two ways. It steps gates ahead of the front too, since it takes any cell model. And threads share
a block as a pipeline of strips that work in place, where the prototype had trapezoids and two buffers. On one block of 128 x 128 x 64
without ghosts (Zen 3, one run each), the prototype took 23.6 s on one thread and 7.6 s on four. The product, before the tuning below, took
32.0 and 10.3 s, with a safer rule that computes 7% more.

## Tuning
Figures are from `bench_kernel --planar --steps 16`: ns for a cell-step of a gradient, on a block of 128 x 128 x 64 with ghosts all round.

**The steps of a round.** We expected k = 8 to gain the prototype's 14%. With ghosts it gains nothing, since it computes more of them.

| | k = 4 | k = 8 |
|---|---|---|
| one thread of a busy Zen 4 | 11.9 | 12.9 |
| one thread of a Zen 3 (32 steps) | 24.0 | 25.4 |
| the same without ghosts | 20.2 | 17.5 |
| 32 threads of a Zen 3, a block each | 51.7 | 48.9 |

Rounds of 8 also deepen the messages and make the tape coarser. So k is 8 only where ghosts of that depth add at most 30% of the cells.

**The cache.** A wavefront spanned 5 MiB on AMD, which had won on four threads. A full machine has less for each.

| span | 0.5 MiB | 1 MiB | **2 MiB** | 5 MiB |
|---|---|---|---|---|
| 32 threads, k = 4 | 53.4 | 50.7 | 51.7 | 68.9 |
| 32 threads, k = 8 | 55.4 | 51.7 | 48.9 | 60.9 |

**Ghosts along z.** With lines that start on tiles, four ghosts on each side make a row of 64 cells take 10 lines. Starting at the
ghosts makes it 9, but then a line lies in two tiles, the mask must be by lane, and a run of awake tiles inside a row costs a line more.
On the busy Zen 4 that took 12.4 to 10.7 ns with all tiles awake, and 12.3 to 11.7 under `--band 96` (367c7bc). We use it for solid
blocks of up to 12 lines a row, whose rows are mostly awake as a whole. The extra masking cost AVX2 nothing that we could measure.

**Short tensors.** Planar fibres at first left two lines of each record unread. Storing only four, with the smaller span, took 13.0
to 12.5 ns on one thread, and a fold from 26 to 19 ns a cell. The same commit took full tensors from 15.4 to 14.9.

**First touches.** On a virtual machine, 11% of a gradient's processor time went to the system's providing pages, mostly the tape's. They
were needed just as the heaviest block recorded, while other threads had been idle all through the forward pass. Now those threads touch
as much of the tape as the band has reached. This moves the work and does not lessen it; we did not time it apart.

**Ten Tusscher.** A third of its time was the [table's](voltage-tables.md) look-up. Lanes that share a piece need no transposes, and
that took a gradient of mostly resting cells from 156 to 134 ns, with the same bits (b74d62a).

## What failed
- **Sparing the rows of the thread ahead** (74c4b33, removed in a18b0a5). Four threads on one block took anything from 7.6 to 12 ns
  from run to run. We guessed that a strip's prefetches stole lines which the thread ahead had still to write, and fetched those rows
  later. In three pairs that gave 10.5, 9.3 and 11.1 ns, against 10.2, 10.2 and 11.3 without. We do not know the spread's cause.
- **AVX2's lane masks from a table.** It saved about 18 of a forward line's 446 instructions, and no time: 14.4 ns either way.
- **Few, large blocks** (ab44e51, revised in 5f3d22b). They halve the packing, and threads can share them. But 384 x 384 x 128 cells
  in 16 blocks kept only 14 of 32 threads busy under a moving front. A pipeline goes at the pace of its slowest thread: on a full machine
  eight blocks with four threads each took 69 ns, where 32 blocks took 52. Dense, for 256 steps on 4 nodes of 8 threads:

| blocks | k | seconds | threads' seconds: computing | packing | waiting |
|---|---|---|---|---|---|
| 4 x 4 x 1 | 8 | 11.6 | 224 | 13 | 129 |
| 4 x 4 x 1 | 4 | 13.2 | 227 | 13 | 173 |
| 3 x 3 x 2 | 8 | 14.4 | 206 | 18 | 229 |
| 6 x 6 x 2 | 4 | 10.6 | 255 | 41 | 36 |

The default for that grid is now 6 x 6 x 1, between the two. We then timed whole gradients of 4,000 steps with the band, on an idle Zen 3
(ce939ef, k = 4, one run a row). Smaller blocks lose in packing and computing what they save in waiting, so the default stays.

| blocks | seconds | threads' seconds: computing and recomputing | packing | waiting |
|---|---|---|---|---|
| **6 x 6 x 1** | 86.7 | 1,718 | 258 | 736 |
| the same again | 81.8 | 1,722 | 259 | 580 |
| 6 x 6 x 2 | 87.3 | 1,893 | 449 | 367 |
| 8 x 8 x 1 | 90.9 | 2,019 | 381 | 437 |
| 8 x 8 x 2 | 91.9 | 1,959 | 552 | 338 |

## What it reached
[The benchmarks](earlier-runs.md#against-dd6227b) have every run, and the method. These are on an idle Zen 3 but for the last two.

| what | aim | reached | met |
|---|---|---|---|
| 384 x 384 x 128 cells on 4 nodes of 8 threads, over dd6227b | 2.5 | 2.8 | yes |
| the real ventricles, likewise | 2.5 | 2.6 | narrowly: one pair of three gave 2.3 |
| one block on four threads, over one | 3 | 2.9 | no |
| dense, over Devito on one core | 3.5 | 1.9 | no |
| dense, over Devito on 16 cores | 3.5 | 2.4 | no |
| the Niederer slab, over dd6227b (busy Zen 4, one pair) | 3 | 2.5 | no |
| a slab with fibres in no plane, likewise | 2.5 | 2.0 | no |

**Dense on one core got slower,** as [later runs in turns](kernel-avx2.md) showed. Rows take 24.8 ns on Zen 3, beside Devito's 46.3. Pencils took 18.2 to 21.1 on such machines
at other times, when Devito took 47.4 to 57.5. On the busy Zen 4, with AVX-512, rows took
19.0 beside 42.0. On 16 cores we timed only Devito's element form, which had been the faster there; on one core, only its stencil form.

**The ventricles wait.** They compute a fifth of the cell-steps, but their threads wait for 57 to 59% of the time, where dd6227b's wait for
13 to 14%. Their default blocks went from 7 x 6 x 6 to 5 x 4 x 3, and a narrow front lies in few of them. Smaller blocks for masked
grids are the next thing to try; we have not timed them.

**A small job** on two threads ran at 0.8 times dd6227b's speed on the busy Zen 4. With threads that poll, on the idle machine, it is level.

On four threads the gain is nearly all the band's. A computed cell-step costs what it did in pencils: the slab took 2.0 times less with 0.48 of the
cell-steps. We had hoped for the prototype's further 1.4 times, but that came from k = 8 and resting gates, on a block without ghosts.
In the Niederer slab 0.56 of the cell-steps remain, since the run is only a few times as long as the band is wide.

By the blocks' footprints, the least memory that runs 384 x 384 x 128 cells with one recomputation fell from 44.5 to 30.7 GiB. That is
0.69, for an aim of two thirds. Checkpoints are counted by the band, but the tape and the fields must still be counted dense.
