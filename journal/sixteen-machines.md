# Sixteen real machines, against 0.3.0

## The question
On 16 machines of 4 cores, 0.3.0 took 103 to 129 s for `adhex bench larchmont --shape 512 512 256 --blocks 4 4 4`. The mean core spent
over half of that waiting. Since then ghosts and saves have shrunk, packing is cheaper, and threads share a block better.
Each was measured on one host, where the network is loopback and all cores are alike, so none of those runs shows what the waiting has become.

- Is a first job now 2.2 times as fast as 0.3.0's, and a later one twice? If not, where does the time go?
- What does it cost when a machine is killed deep in the reverse pass, falls to half its speed, or is paused for good?
- How long does a loaded machine stay slow? That decides whether single blocks should move within an epoch.

The targets are set for 16 machines and a spare, so 17 is the smallest cluster that answers this.

## The answer
**A first job is 1.56 times as fast, for a target of 2.2. A later one is 1.26 times, for a target of 2.** Those are ratios of medians.
Packing and bytes have halved. The kernel gained 1.15, and the mean core still waits for over a third of the job.

## The runs
0.3.0 and 056f30fb took turns on 17 shared virtual Zen 4 machines with AVX-512. Their network runs through tunnels on their own cores, with a round trip of 2 ms or more.
Each turn began with new nodes and empty folders, and ran the job twice with the defaults. The client ran on one of the 17. 0.3.0 was a unity build, and 056f30fb was not.

The parts are the mean thread's seconds by the result's `effort`, which counts a task's whole time, even while another process has its core.

| pair | build | job | seconds | speed | kernel | packing | saving | other | waiting | ghosts, saves in GB |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.3.0 | first | 124.2 | | 43.7 | 10.5 | 1.1 | 1.9 | 67.3 | 57.5, 40.4 |
| | | later | 103.8 | | 43.6 | 10.9 | 0.7 | 1.2 | 47.5 | 55.5, 34.3 |
| | new | first | 79.5 | 1.56 | 37.3 | 5.7 | 1.7 | 1.2 | 33.5 | 22.2, 14.7 |
| | | later | 78.9 | 1.32 | 38.5 | 5.9 | 1.8 | 1.0 | 31.7 | 21.5, 17.0 |
| 2 | 0.3.0 | first | 128.7 | | 45.6 | 10.7 | 1.2 | 1.7 | 69.7 | 57.5, 43.0 |
| | | later | 106.7 | | 43.7 | 10.8 | 0.8 | 1.2 | 50.2 | 53.4, 35.9 |
| | new | first | 91.4 | 1.41 | 39.8 | 6.0 | 1.9 | 1.2 | 42.6 | 22.3, 16.0 |
| | | later | 84.2 | 1.27 | 39.5 | 6.0 | 1.7 | 1.0 | 36.2 | 22.3, 15.3 |
| 3 | 0.3.0 | first | 112.7 | | 44.7 | 10.5 | 1.1 | 1.4 | 55.1 | 57.5, 38.8 |
| | | later | 106.5 | | 44.4 | 10.8 | 0.7 | 1.2 | 49.4 | 54.4, 34.0 |
| | new | first | 79.7 | 1.41 | 37.9 | 5.6 | 1.7 | 1.1 | 33.4 | 21.6, 15.3 |
| | | later, with one move | 97.5 | 1.09 | 40.4 | 6.6 | 1.9 | 2.3 | 46.3 | 24.1, 16.1 |

All ran on 16 nodes. The six digests of 0.3.0 were 5c6e5e26…, and the nine of the new build, with the faults below, ba9dfbc4…. The two builds have different numerics, and their gradients were not compared.

## Where the time goes
These are the new build's timelines, in the mean thread's seconds. Here work is processor time.

| | first jobs | later jobs |
|---|---|---|
| kernel | 32.7, 35.0, 33.5 | 33.9, 34.9, 34.9 |
| packing | 5.0, 5.3, 5.0 | 5.3, 5.4, 5.7 |
| network and sockets | 2.8, 3.0, 2.7 | 3.0, 3.0, 3.4 |
| preempted, by other processes such as the tunnel | 5.6, 6.1, 5.3 | 5.8, 5.9, 6.5 |
| saving and disk | 1.8, 2.1, 1.9 | 1.9, 1.8, 2.0 |
| stolen | 0.8, 1.6, 0.6 | 1.0, 1.2, 2.3 |
| polling | 10.3, 11.4, 10.7 | 10.2, 10.9, 12.4 |
| waiting for neighbours | 16.3, 22.5, 16.5 | 14.5, 17.9, 24.3 |
| waiting for ghosts in transit | 2.1, 2.7, 1.9 | 1.7, 1.9, 2.6 |
| *the forward pass* | 29.9, 36.5, 28.0 | 27.7, 30.2, 29.2 |
| *the reverse pass* | 47.8, 53.5, 50.8 | 50.0, 53.0, 67.0 |
| *delay by the busiest node* | 16, 22, 16 | 15, 20, 27 |
| *even the busiest node waited* | 12.4, 13.4, 12.1 | 11.1, 10.7, 12.2 |

So the best run's 79 s are about **52 of work, 15 of uneven nodes and 11 in which every node waits.** The targets are 56 and 53 s. Ending all waits would barely reach them, so the work must fall too.

- **A thin front gained nothing.** In the first pair's later jobs, both builds were near step 1,050 after 6 s. A round then takes 20 ms, and even the busiest node works for under half of it.
  The last seconds of the reverse pass are much alike. The kernel has a third of the forward pass, and half of the reverse pass.
- **With a thick front, the busiest node sets the pace.** In the middle of the reverse pass it works for about 90% of the time, and the mean node for 75%.
- **Polling is mostly waiting by another name.** A thread polls for up to 3 ms after shared work. Two nodes that set the pace for long polled for 3 and 5% of that time, and the mean node for 12%.
  Whether it holds up messages was not tried. In one job's first 25 s the event thread ran for 4.2 s, and waited for a core for 2.3 s.
- **The network costs more than packing:** up to 9 s with the tunnel. Saves are two fifths of the counted bytes. They come about every 2.3 s.

## Faults
There was one run of each, in this order, on the last pair's nodes. The median later job took 84.2 s.

| fault | what followed | target | the job's seconds |
|---|---|---|---|
| a node killed at reverse step 1,596 | back at its step after **4.7 s**, on 16 nodes | 4 s | 89.9, with one other move |
| a busy loop on each core of a machine, from reverse step 3,600 | it was left after 6.5 s, and the job was back 3.0 s later | 15% more | 114.3, or **36% more**, with three other moves |
| a node paused for good at reverse step 1,572 | back after **6.8 s**, of which 2.4 were silence | 6 s | 82.4, on 15 nodes throughout |

- After the kill, the epoch was assigned at 0.5 s and the maps were restored at 1.9 s, but the first step came at 3.7 s. Planned moves in reverse have the same gap, of 1.5 to 3.1 s, and cost 2.6 to 4.1 s in all.
  We take it for the recording of tapes: each such move recomputed 1 to 9 billion cell-steps. A move in the forward pass cost 1.6 s.
- The busy loops were meant to halve the speed, but left the node 26% by its own measure. We had forgotten that compute threads lower their priority. So **half speed was not tested.**
  That fault's own stall cost about 8 s. The run also saved 34 GB, twice the usual, which was not traced.
- The last job left out the slowest machine and the one just slowed. On 15 nodes, and with a pause of 6.8 s, it beat the median on 16.
- Two gradients at once were not run, for lack of time.

## How long a machine stays slow
Each second for 27 minutes, every core ran 0.3 ms of multiply-adds. A machine's speed is that loop's, times the share that its host did not take. The loop does not see the memory's speed.

| over | the slowest machine against the median, typically | correlation with the next such time |
|---|---|---|
| 1 s | 0.67 | 0.64 |
| 5 s | 0.69 | 0.85 |
| 30 s | 0.70 | 0.85 |
| 120 s | 0.69 | 0.91 |

There are two kinds of slowness. **A slow processor lasts:** the machines' means ran from 0.76 to 1.06. The slowest one's kernel took 7.1 to 9.1 ns a cell-step in six of its seven jobs, where most took about 6.
**Stolen time passes.** It was 1.4% in all. There were 45 spells above 15%, with a median of 6 s, and the longest took 21 s.

The leader seems to mix them up. Five moves were not of our making, all in three jobs in a row. The run of 97.5 s moved for a machine that lost a third to its host for 20 s, when that spell was half over.
For the next 40 s the slowest machine set the pace, and no move followed. It waited for neighbours for 1.1 s of them, and the mean node for 8.9.

## What to build next
The seconds are what each part costs now, and not measured gains.

1. **Tell lasting slowness from a passing spell** (15 s of delay in the best run, and 27 in the worst). Give a slow processor less work or none, and don't move for a spell of stolen time. Replay this record of speeds in the simulator first.
2. **Shorten a round while the front is thin** (11 to 13 s). Trace one round across the nodes, since the timeline's buckets are too wide. Try `--round-steps 8` again, now that bytes are cheaper, and shorter polling. Then try sending a block's rim first.
3. **Compute less** (34 s). Recomputation is 28% of the kernel.
4. **Send less** (up to 9 s, and 2 for saving). Rarer saves are the easiest part, but they lengthen a recovery.
5. **Keep the tapes of blocks that stay** (about 2 s of each recovery in reverse). The kill and the pause each missed by under 1 s.
