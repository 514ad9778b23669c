# Large jobs run in pairs

## The problem
Four users' gradients of 512 x 512 x 256, on 16 machines of 4 cores and a spare, should give three times 0.3.0's gradients an hour. That is about 35 s each.
[One alone took 79 s](sixteen-machines.md), of which the mean core worked for 52. So even with no waiting and with the spare, the floor was 49 s, and the rest must come from less work.

[The tape pool](tape-pool.md) had made room for two such jobs. But a simulated cluster with four busy users showed that the scheduler made poor use of it:

- Every other job took all the memory though others waited, and was restarted 2 s later to give up half.
- The second job had no spare. So it planned room for a lost node's blocks, and recomputed more than once.
- The third waited until both had ended. The leader priced a node's tape by its mean block's peak, 0.89 of the dense size, where the driver found 0.53 for the node.

## What was built
1. While a job whose tiles sleep waits, another takes half of each node's memory from its start, if it then recomputes no more.
2. Each job of a pair is planned for half the threads of every node, the spare included. A lost node's blocks go into the tenth of the memory that large jobs leave.
3. The leader takes a node's peak to approach the whole job's, with the square root of its number of blocks.
4. A third user's job takes no memory from a pair while its own turn is near. "Near" allows for machines that are up to four times slower than the cost model.
5. A paired job waits up to 10 s for a fold before it saves elsewhere, where a lone one waits 5 s. So its saves are as many steps apart as before, but may be twice as many seconds.

In the simulation, 1 to 4 gave 14 gradients in 271 s, where 12 had taken 298 s, and only the first job was restarted. Its jobs are pretended, so that shows the order of events and no speed.

Two large fits also pair there, since their looser band needs a quarter of the dense tape. Their coarse steps keep one thread in four busy, and the partner can use the others.

## The designs, with real jobs
Commit 89f1cead has the others. Four nodes of one core ran on a busy host, behind relays that charge for each message, at 56, 93, 91 and 80% of full speed. Each had 1,800 MiB.
Two users each ran one gradient of 128³ cells in 8 blocks and 3,200 steps (`bench/many_users.py`). Pairs gained 1.1 in both rounds, which is no more than the rounds differ. So **the ranking is not settled, and the target is not measured.**

| design | seconds for each gradient | of which kernel; other work | ghosts; saves, GB |
|---|---|---|---|
| 0.3.0 | 56.5 | 20.2; 7.7 | 1.62; 1.17 |
| one at a time | 42.5 | 17.4; 5.7 | 0.71; 0.53 |
| | 46.7 | 18.0; 6.5 | 0.84; 0.61 |
| each on two machines of its own | 43.6 | 18.6; 6.9 | 0.69; 0.84 |
| **a pair on all four** | 38.9 | 17.4; 6.3 | 1.04; 0.84 |
| | 42.5 | 17.6; 6.8 | 1.10; 0.76 |

With machines of its own, one job got the slowest and ended 34 s after the other. Pairs were chosen because they also need no move when a second job comes or goes, beyond the first restart.
Compact groups of blocks, and giving each thread to the elder job first, were built and never measured soundly.

A pair is not free. Half the memory means twice the checkpoints to save, and fewer ghosts kept for the recomputation.
With 1,550 MiB and four users, beside our own builds, a gradient took 53.6 s and the kernel 23.5: one job recomputed far more, and so did not count as paired. We did not find out why.

## What failed
- **The first comparison gave no figure.** On eight nodes of four cores, we had guessed 11 s for a gradient, and one alone took 64. The relays' charge for each message had not been scaled down with the blocks, and data folders in memory left the nodes two thirds of what we meant them to have.
  It did show two jobs saving between folds most of the time. Those saves hold the accumulators, and the two together reversed at under half the rate of one. Hence 5, whose gain alone was not measured.
- **A waiting job claimed memory that it was not to get.** After a kill, one job of the pair was left the least that it could run with. Only the test of a death without a spare showed it.
- A job could at first take up to 0.7 of the memory, if half was too little. That leaves its partner too little by the same measure.
- Pricing a fit's memory by its coarse grid changed nothing in the one case tried, since the band already lets it halve. It was dropped. A lone fit still reserves a fine tape that it may never touch.
- Three jobs at once were only counted. They leave no room for ghosts, and need three times the checkpoints.

The trials also found a job that began on the one free node, with its least memory, and was a fifth done after 25 s, where waiting would have ended it in about 35. Such a job now waits for the other nodes.

## Memory
A profile of the heap, with the kernel's arrays counted by hand, gave these MiB for a block of a million cells, beside its tape, checkpoints and cached ghosts:

| kernel's arrays | inputs | samples and seeds | gradient, and the saver's copy | map and its pull | tables and predictors |
|---|---|---|---|---|---|
| about 210 | 48 | 48 | 35 | 16 | about 15 |

The paths of the rerun test took about 175 more between the passes, by count. They now read the kernel's tissue and take about 100, in room that the reverse pass needs later. The footprint now has them, and the saver's copy.

| peak resident MiB, in single runs | 0.3.0 | now | ratio |
|---|---|---|---|
| `bench larchmont --shape 256 128 128 --blocks 2 1 2` | 7,273, measured earlier | 4,024 | 0.55 |
| two exact iterations on 128 x 128 x 64 cells, of 2,400 steps | 1,794 | 1,098 | 0.61 |
| the same with the coarse grid, which needs no fine tape | 407 | 394 | 0.97 |

The target is 0.5. The narrower band came at the same time, and the two gains were not measured apart. Three things could each save 25 to 100 MiB a block: shorter segments where nothing is saved, seeds that are made round by round, and checkpoints that lie in the tape's pool.

## On real machines
[There](sixteen-and-128.md) the first pair gained nothing, and the second was far slower. Change 5 was taken back, since no job may save more rarely than in 0.3.0.

**The second pair lacked disk, and not memory as we had guessed.** We ran the leader and the driver's planner at the true sizes. The real jobs had saved at rounds that show segments of 11, and their forward pass had counted for 18%. The last row gives both.

| a job's share of each node | rounds in a segment | checkpoints | forward rounds computed, for 1,000 |
|---|---|---|---|
| all its memory, and 2.5 to 7 GB of disk | 32 | 31 | 1,992 |
| half, and 3.5 GB | 16 | 62 | 1,992 |
| half, and 2.5 GB or less | 11 | 4 | **4,672** |

A job got half of the free disk that each node had last reported. It starts just as another ends, so that report still counted both earlier jobs' saves as used.
The reports themselves were not logged, so that last step is inferred.

**Why the first pair gained nothing.** A discrete-event model of those machines, which replays their recorded speeds, gave these seconds for each gradient, as means of 12 seeds. It knows no memory and no disks.
For half the memory we guessed 1.4 times the ghosts' bytes, since fewer are kept for the recomputation, and 1.5 times the saves'.

| | with short dips in speed | with long slow spells | real |
|---|---|---|---|
| one at a time on 16 machines | 57.5 | 56.7 | 63 |
| a pair, if half the memory cost nothing | 51.9 | 52.3 | |
| a pair | 58.0 | 59.8 | 63 |
| each job on 8 machines of its own | **46.6** | **49.7** | not run |

In that model the filled waits gain a tenth, and the extra bytes take it back. On machines of its own a job waits for the slowest of 8, and sends 0.7 of a paired job's ghosts.
Our first trial had judged that design by when its later job ended, which counts machines as idle that a queue would use.

## Designed, and not built
0.4.0 still has pairs, and still counts an ended job's saves as used disk. Time ran out before either change below was written, so neither has been measured.

1. **Disks.** A node's offer gives the bytes of saved steps by job, and `disk_for()` counts those of ended jobs as free. Waiting for a new offer would be slow: a node reports a change in its room at most every 10 s.
   The leader's `slowdown()` must also heed `checkpoints_on_disk()`. It prices only memory, so it makes a pair whose checkpoints the disks can't hold.
2. **Half the machines in place of pairs.** While another large job waits, `Placer::best` and `Placer::next` offer a job half of the sound nodes, if their memory and disks allow about one recomputation.
   That needs 1 as much as pairs do: a node's 8 blocks need about 6.8 GB by the plan's count, and the real nodes had 6.8 to 7.3.
