# What the machines wait for

## How we knew
The first run on 16 machines of 4 cores (512 x 512 x 256 cells, one block for each core) took 69 ns of core time for a cell-step.
One core of our own machine took about 15. The threads waited for half of the time. We took the causes one by one.

| suspect | what we measured |
|---|---|
| the kernel | alone, it took 15 ns on one core of a machine and 25 to 31 ns on all four. Streaming memory gave 20 GB/s to one thread, and 8 to 10 GB/s each to four |
| uneven machines | on 64 one-core machines at once the bare kernel took 11.8 to 28.1 ns, in two groups near 15 and 25 |
| first touch of memory | 0.3 to 0.5 GB/s a thread, against 15 to 25 GB/s for memory that the guest had used within the last 2 s. The guests hand freed pages back to their host |
| the network | about 7 ns of CPU a byte; BBR and Cubic alike |
| the slowest machine | in the best variant it was 95% busy (65% computing, 23% in the kernel and the tunnels), while the others idled for 20 to 55% |

So the run is bound by the CPU and the memory of its slowest machine.

## What was kept
Single runs of 500 steps without saves, unless there are two figures. The machines' speed drifted by more than some of the differences.

| change | seconds |
|---|---|
| before | 36.1 |
| recomputation interleaved with the reversal (80386be), and freed memory kept (05bd656): a first job | 32.2, 33.8 |
| the same, a second job on warm nodes | 29.4 |
| and taller tiles on AMD (aaf56be): first and second job | 33.9, 31.1 |

**Interleaving.** With one block for each core, nothing computed while the ghosts travelled. Splitting a round into boundary and
interior would have cut the wavefront in pieces, so we did not build it. The reversal of one segment and the recomputation of the one
before are independent, and the second can use the places on the tape that the first frees. That hides two of the three passes'
exchanges and needs no memory. The forward pass still waits for its ghosts.

**Memory.** A save allocated and freed about 200 MB a core, and paid the first touch each time. A node now has one heap that is not
trimmed, reuses large arrays of the same size, and writes files through 4 MB of page cache. It gives all back when a job of other
sizes starts, or after a minute's rest.

The taller tiles gained 10 to 35% in the bare kernel on two machines, and we could not see that gain here.

## What lost: more blocks for faster machines
Commit d458eb3 places blocks by every node's measured pace, where the product heeds only nodes under 45% of the median. Seconds for
300 steps on 16 other machines, one run each, in this order:

| blocks | 64 | 64 | 128 | 128 | 256 |
|---|---|---|---|---|---|
| by pace (nodes used) | 19.6 (16) | 20.0 (13) | 18.3 (15) | 17.7 (15) | 17.0 (16) |
| evenly | 18.4 | 16.4 | 17.7 | 15.9 | 16.8 |

We had expected a gain of 25%. A machine's pace follows its host's other guests, ours among them, so it changes when work moves. The
uneven groups also sent up to 20% more bytes. An earlier rule that moved jobs for any 25% lag restarted one run four times, and made
it take 81 s.
