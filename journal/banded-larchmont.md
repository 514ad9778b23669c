# The banded run on real machines: where its time goes

## The problem
The goal was three times the speed of dd6227b. The band leaves 0.44 to 0.51 of the cell-steps, so the rest had to come from the kernel,
the bytes and the idle time. All runs here are of one day, on which the machines were slow: four dense blocks on one machine took dd6227b
17 to 38 ns a cell-step, against 8 to 12 on a quiet day. A machine's speed also changed between runs. So single runs differ by 15%, and
only the larger steps below are sure.

## The steps
512 x 512 x 256 cells in 64 blocks on 16 machines of 4 cores. Times in the last four columns are seconds of the mean thread.
"Fresh" is the first job after the nodes started.

| build | fresh, s | later, s | kernel | packing | waiting | ghosts, GB |
|---|---|---|---|---|---|---|
| dd6227b | 261 | | 109 | 14.5 | 136 | 94 |
| the band, placed by phase (d341f7f) | 228 | 179 | 52 | 18.5 | 107 | 91 |
| recomputation from cached ghosts, checkpoints planned by the band, blocks always cut for four threads | 167 | 136 | 46 | 13.5 | 74 | 57 |
| a narrower band, a vector codec on idle threads, paces learnt in seconds | 138 | 137 | 43 | 12.4 | 80 | 52 |
| the same with `--save-every 0` | | 115 | 40 | 13.1 | 61 | 61 |

On 120 machines, with 1,280 x 768 x 512 cells, 344c5c5 took 179 s fresh and 155 s later, and dd6227b 427 s in its one run. Of those, 86 s
were a move that it made by itself. So the gain is **2.4 and 2.8 times, or 1.9 and 2.2 without that move, and the goal is missed.**
The Larchmont run itself needs 128 machines, and 122 were to be had.

## How we found the bottleneck
Mean shares told little: every machine was about 45% idle, the busiest too. So a temporary build logged each task, with the message that
had released it, and we walked back from the last task. That chain needs no common clock, since the offsets cancel along it.

| of the run of 115 s | seconds |
|---|---|
| the kernel: 97 thread-seconds, so 1.8 threads at a time | 55 |
| packing: 39 thread-seconds | 22 |
| the rest of the tasks, on one thread | 11 |
| messages on their way, 16 of it in the forward pass | 20 |
| the start, the end and queues | 7 |

- **Rounds are in lockstep, and the heaviest block sets each.** A wholly awake block is about as much work as the mean machine's four.
  Its strips follow each other through an oblique band, and the machine's other blocks hold the other threads at first.
- **In reverse the network hardly counts,** since a block recomputes while its adjoints travel. In the forward pass a round waits 15 ms for it.
- **One machine can take over the chain.** In the later run of 137 s, 101 s of it were on one machine that was 95% busy. It had been
  quick in the run before. A pace above 1 now counts by its square root; that was not timed apart.
- **A cell-step is hardly cheaper than before:** 7.8 ns in a pass against 8.7. The prototype's 0.7 did not survive ghosts, sharing and busy hosts.

## What gained nothing
| trial | result |
|---|---|
| pinning the compute threads; polling for 20 ms before they sleep; both | 14.0, 15.0 and 15.6 s against 14.5, for 2,000 forward steps |
| helping a running block before starting a waiting one | 38.2 s against 39.7, for 1,200 steps |
| rounds of 8 steps | 38.2 s against 39.7, with 37% more bytes |
| blocks half the size, on 28 machines | 160 s fresh, against 141; a third more packing |
| looking for lost packets behind stalls of 0.2 s, which cost 4 to 7 s a run | the retransmissions were nearly all spurious, so the stalls are below TCP |

I expected sleeping virtual cores to explain the poor sharing, and the first row refuted that. Huge pages for the heap went in on the
evidence of 10 s of page faults on a fresh run's chain; a fresh run is still 15% slower than a later one.

## Placement
`Loads` gives each node's seconds in 16 phases, and a local search swaps blocks to lower the sum of a smooth maximum. Annealing, and a term
for a lone heavy block, found nothing better by that model (57bbfb2 has both). Phases come from straight rays, or from the user's last like
job. A fit's blocks change places only as an evaluation begins, a quarter of a node's at most, since each brings its optimiser's vectors.
In the one full-size fit that happened twice, and cost 3.2 and 0.5 s. The forward run before the first took 75 s, with fresh memory, and the one after it 55.

## The full-size fit
It took 869 s, or about 5 gradients' time, and over half of that on the coarse grid. A coarse gradient took about 5 s, where arithmetic had
allowed under 1: its 300 rounds of messages take 17 ms each here, and the fit sent 3 TB. So [the coarse grid](coarse-fits.md) was then given blocks of its own. A `stop` was sent in its last seconds, but its verdict is "Converged".

## The full size on 92 machines
Only 94 machines were free at once, so the 512 blocks lay five or six to a machine. Each row is one run, at 55c0a6f.

| what | result |
|---|---|
| `--kind verify`: maps, and both gradients, against the dense run | 1.4e-16, 1.9e-15, 4.1e-16 |
| gradient times direction against the tangent run; the whole run's inner product | 1.1e-16; 1.4e-16 |
| its banded gradient, which saves nothing, by the progress lines | about 180 s |
| `--kind fit`, with a machine killed on the coarse grid | 728 s, 55 of them for the recording: 3.7 such gradients |
| its field errors, forward runs and coarse gradients | 0.82 and 0.60; 6; 89, of about 3.5 s each |
| `bench/transfers.py`, 12.9 GB each way | 64 s up and 42 s down, in 2.3 GiB; the client's four cores were 57% and 42% busy |

The recordings were far from the map in that check. With 0.1 ms of residual the error has been measured only up to 10.5 million cells.
The coarse grid's own blocks took its gradient from 5 s to 3.5, where we had hoped for 1.

The runs showed two faults. A verification planned its checkpoints by the band, outgrew them in its dense run and began again, which cost 65 s.
And three times in an hour a pair of machines that had not talked before lost its first packets for over 3 s. One of them counted 12 repeated SYNs.
Each time the job lost an epoch and left a node out. [A first contact](../src/worker/router.cpp) now gets three times the limit; no real run has tried that.

## One block on each one-core machine
48 such machines were to be had. Dense, for 500 steps, on fresh nodes and in turns, 6437bb1 took 41, 61 and 36 s, and dd6227b 42, 44 and 41.
**The aim of half the time is missed, with no gain at all.** The median machine was idle for half of the time in both, and the slowest for a fifth.
In the run of 61 s one fell to 29% of its speed, and the job moved. A dense block gains nothing from the band, and can't be shared out.

## Two fits at once
On 16 machines, a fit of 512 x 512 x 256 cells holds 11.3 of each machine's 12.5 GiB. A second user's fit was queued for memory, with a start
expected in 20 minutes, when we looked after 6 s. So two get no more gradients than one, where the aim was 1.25 times. The tape is still budgeted dense.
The lone fit's first three evaluations took about 115, 140 and 125 s, and a gradient alone 113 s. Two of them were steps that its line search refused.

## What to try next
[The order of tasks](task-order.md) gains nothing. What is left is one pool of tape for a node's blocks, which are awake at different times, the inside
of a block before its ghosts come, and fewer bytes in saves.

## Release 0.1.0, for comparison
The Larchmont run on 128 machines took 287 to 295 s on a busy day ([the budget](larchmont-budget.md)), and 351 s with a kill. No fit ended.
With one block on each one-core machine for 500 steps, 1 machine took 15.5 s, 64 took 51 to 62 s and 216 took 54 s. The largest run had
250 machines. The real ventricles, 9.26 million cells for 4,000 steps on 8 processes of a loaded Xeon, took 127 s and 13.2 GiB.
