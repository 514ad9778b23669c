# Where the time goes

## The question for real machines
The full Larchmont gradient does not fit on one host. Before this round's work on clusters: how far is it from the hardware's limit on 128 small machines, and do the machines lose that time computing, in a tail, or waiting?

## Before: 17bfc327
This is one run of `adhex bench larchmont` (537 million cells, 4,000 steps, 512 blocks) with default settings, on 128 shared virtual machines of 4 cores. Their network runs through tunnels on those cores.

**It took 185 s, and the limit is about 11 s.** The band computes 0.416 of the cells, or 0.89e12 cell-steps in each of three passes. The kernel must move 117 bytes for the three (22 forward, 34 recomputed and 61 in reverse, by a count of its cache lines), which makes 104 TB.
A streaming loop on all four cores of each machine got 18.1 GB/s a core (8.0 on the worst, 26.9 on the best), or 9.3 TB/s in all. The limit leaves out ghosts and saves. A narrower band or a leaner kernel would lower it.

Times are seconds from the start, good to a bucket of 1.6 s. The shares are of the mean thread, until 90% were done. `bench/tails.py` made the table from the job's timeline.

| phase | begins | half done | 90% done | last done | computing | sending | saving | core taken | waits for ghosts | waits for threads | waits for orders | not in the job |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| loading | 0.0 | 0.6 | 0.6 | 0.6 |  |  |  |  |  |  |  |  |
| forward | 1.5 | 80.0 | 80.0 | 80.0 | 15% | 6% | 2% | 8% | 56% | 10% | 3% | 1% |
| reverse | 80.0 | 182.0 | 182.0 | 182.0 | 23% | 6% | 3% | 10% | 45% | 12% | 1% | 0% |
| finishing | 182.0 | 182.4 | 182.4 | 185.5 |  |  |  |  |  |  |  |  |

**There is no tail, since the machines run in lockstep. They mostly wait.** The slow machine is not last at the end; it holds up all others in every round. The timeline puts 93 s of delay down to the machines that set the pace:

| why a machine was the slowest of its moment | seconds |
|---|---|
| its host took its cores | 75.6 |
| a slower processor | 8.7 |
| its disk | 4.7 |
| more work | 3.7 |
| its network, or a stall | 0.3 |

No machine set the pace for more than 16 s. For another 21 s all waited at once. Three moves off slow machines stopped the job for 15 s. It sent 298 GB of ghosts and 162 GB of saves. The last 3 s are the wait for the result's two copies.

So the coordination must change first: a job should wait for fewer machines, with more work on each. That needs less memory for each cell. After that, the kernel and the band count again.
