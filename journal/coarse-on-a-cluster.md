# A coarse gradient on a cluster

## The problem
At full size, 125 coarse gradients took 845 s on 47 machines, whose threads were in the kernel for 8% of that time. The plan was to gather the coarse blocks on a few machines.
One host can't say whether that helps, since its network is free and its cores are steady. So these questions went to real machines:

1. On how many machines, in which blocks and with how long rounds is that gradient quickest, and where do its seconds then go?
2. Does the leader's measure of each machine's speed find better hosts, and what does a search spend beside its two passes?
3. Do the same blocks and rounds suit an eighth of that job on 7 machines?
4. What do fewer bytes of ghosts gain there?

**Gathering gains nothing.** What did gain is a tape of the whole run, and longer rounds. A gradient is still five or six times its limit.

## The method
The machines were shared virtual ones of 4 cores, with a round trip of 2 ms, and their network uses their cores. A trial build remade the coarse blocks for each variant, and timed a forward and a reverse pass two to four times.
The first of each is left out, since it touches fresh memory. The passes had a made-up recording, and no optimiser or saves between them.

The job was the planted slab at half its resolution with a stride of 2, which has the same coarse grid: 256 x 256 x 128 cells, 600 steps and 24 sites, in 8 x 8 columns. 45% of the cell-steps are awake.
The eighth has 128 x 128 x 64 cells in 4 x 4 columns. Each question had a cluster of its own, so compare figures only within a table.

## Where a gradient's seconds go
With the whole tape and rounds of 4 steps, on 47 machines:

| | forward | reverse |
|---|---|---|
| seconds of the pass | 1.32 | 1.76 |
| thread-seconds in the kernel; in packing and the rest | 27; 8 | 53; 8 |
| **the limit:** those over 188 threads | 0.19 | 0.32 |
| 150 rounds of 1.4 ms, which is what a round's latency cost on 7 machines | 0.21 | 0.21 |
| seconds for which the mean block ran, and the longest | 0.28, 0.60 | 0.47, 1.20 |
| thread-seconds of the mean machine, and of the busiest | 0.74, 1.86 | 1.29, 3.89 |

So neither the network nor any one block explains it. By these figures, each round waits for the block that is most awake at that moment, on a machine that may be half as fast as the median. A block used 2 threads while it ran.
That last step is an inference: no trace followed the critical path from block to block.

The optimiser's two further stages took 0.15 s for each gradient of a real search on 47 machines, with the smoother's sweeps and the ledgers. Handing over a save took 0.07 s. So I left the stages alone.

## The tape
It was planned as if no tile slept, so the reverse pass recomputed most of the run. I meant to plan it from the measured awake share, but that needs a margin, and a way out when the margin fails. The way out alone is enough.
A pass tapes the whole run into the node's pool, within three quarters of the budget. A block that finds no room drops its tape and finishes the pass. The driver then repeats the pass with checkpoints, and keeps to those for the epoch.
No epoch ends and no bit changes. A job that is short of memory pays one more forward pass in each epoch.

| seconds for a gradient | with checkpoints | whole tape |
|---|---|---|
| full size, 47 machines | 4.38, 4.31 | 3.57, 3.21, 3.74, 3.33 |
| `ventricles-fit` on 32 quiet cores, the median of 16 | 2.73 | 2.12 |

## Saves
Each coarse step was saved. Now one is saved every 2.5 s, unless the job sets `save_every`, is about to move, or has had a fault within a minute. On the ventricles that halved the saves, and each one left out saved 0.1 s.
The bytes fall less, from 5.1 to 3.7 GB with the fine fields', since the optimiser keeps its last ten iterates and each is written once in any case.

## Machines, blocks and rounds
At full size, with the whole tape. The rows with 16 and 8 machines had no room for it, so only their forward passes compare.

| blocks | machines | steps in a round | forward | reverse |
|---|---|---|---|---|
| 8 x 8 | 47 | 4 | 1.67, 1.41, 1.77, 1.44 | 1.90, 1.80, 1.97, 1.89 |
| 8 x 8 | 32 | 4 | 1.69, 1.63 | 1.98, 1.85 |
| 8 x 8 | 16 | 4 | 1.46, 1.56 | |
| 8 x 8, dealt in turn | 16 | 4 | 2.45, 2.36 | |
| 8 x 8 | 8 | 4 | 2.14, 1.93 | |
| 4 x 4 | 16 | 4; 8 | 2.55, 2.09; 2.30, 2.10 | |
| 8 x 8 | 47 | 8 | 1.27, 1.30 | 1.99, 1.71 |
| 6 x 8 | 47 | 4 | 1.41, 1.33 | 1.64, 1.84 |
| 4 x 4 x 3 | 47 | 4 | 1.84, 1.72 | 1.93, 2.06 |
| 4 x 4 x 2 | 32 | 8 | 1.45, 1.30 | 1.57, 1.40 |
| 12 x 16 | 47 | 4 | 1.35, 1.25 | 1.43, 1.45 |

Many small blocks gain 15%, but take a third more work, and the partition must serve one host too. Letting packets leave at once, polling after each task and sharing smaller strips gained nothing.

| seconds for a gradient | rounds of 4 steps | of 8 |
|---|---|---|
| full size, the first cluster | 3.57, 3.21, 3.74, 3.33 | 3.26, 3.01 |
| full size, the second, with hosts by speed | 2.92, 2.72, 2.84, 2.80, 2.78 | 2.72, 2.56 |
| an eighth on 7 machines, in turns | 1.31, 1.31, 1.59, 1.48, 1.34, 1.31 | 1.13, 1.11, 1.13, 1.09, 1.12, 1.23 |
| an eighth on one host of 32 cores | 0.75, 0.74 | 0.78, 0.80 |

So a job of 2^25 cells or more, which is likely to run on a cluster, takes rounds of 8 if its coarse blocks are 32 cells wide. That costs up to a fifth more work in the kernel, and 6% of the time on one host.
With those rounds, 4 x 8 x 2 blocks took 2.54 and 2.43 s on the second cluster. That is too few runs to change the partition for.

## What failed
**Hosts by speed** (998175db). The machines' kernels differed by a factor of 2.5, so I gave the slow ones no block and the quick ones up to three. At full size a gradient took 2.81 s for 2.95, and at an eighth 1.56 for 1.49. That is not worth a field in each node's share.

**Fewer bytes** (563f150f). Ghosts that were not coded made a gradient 1.5 times as slow, so I guessed that bytes set the pace. The gates are not rounded, and rounding them took a quarter off the forward pass's bytes. A coarser grain for the voltage and its adjoint made that 40% of both passes'.
The fitted fields were as true, but with rounds of 8 the eighth took 1.15 and 1.12 s for 1.14.

**More threads for the busiest block of one host.** On the ventricles that block has 29% of the cell-steps, runs for nine tenths of a pass, and uses 3.3 threads. A gradient took 1.03 and 1.16 s, with steps of 0.15 ms. With smaller strips and shared links it took 1.05, and with 16 threads on offer 1.06.
So the cuts within a block limit it, and not the pool. With 5 x 4 x 4 blocks and smaller strips it took 0.90 s, once, for a third more work. With a stride of 4 such blocks gained nothing, so I kept the columns.

## Not built
The trust's probes could run side by side, but each block hosts only one coarse block, and a second set needs lanes, hosts and registers of its own. The probes took 46 s of the fit's 1,946, and shrink with the gradient.
They also all repeat one forward pass. A tape that outlives its reverse pass would save 40% of their time.
