# The recomputation is work for idle time

## The problem
Blocks run in lockstep, so each second's slowest machine sets the pace, and [no placement helps](uneven-machines.md). But over a third of the reverse pass needs no other node: the recomputation runs from cached ghosts.
A block did one round of it after each reversed round, also while all others were waiting for that block.

## Options
Seconds in the model of [uneven machines](uneven-machines.md#a-model), here with the latency in reverse hidden as the product hides it. Slack is the rounds that a block may have recomputed beyond its need.

| order | 16 x 4 | 128 x 4 | 1,000 x 1 |
|---|---|---|---|
| in turn, as before | 59.4 | 94.1 | 114.8 |
| reverse first; recompute while waiting, or at the segment's end | 58.5 | 90.2 | 111.4 |
| the same, with 8 rounds of slack | 57.4 | 87.7 | 107.5 |
| **with 16** | **56.8** | **86.3** | **105.6** |
| with 32 | 56.3 | 84.6 | 103.2 |
| in turn, with any slack | 55.1 | 80.6 | 95.5 |

| where the slack comes from | verdict |
|---|---|
| a longer tape, where memory is free | no. A fault would lose up to two segments' work, where one is promised, and gigabytes more must be touched |
| segments of half the length on the same tape | no. Twice the checkpoints would be saved, for about half of the gain |
| **a checkpoint in the middle of each segment, only in memory** | chosen. Work, saves and the tape stay as they are |

All blocks must recompute in one order, so all need the midpoints or none. Planning for them would have meant a guess at their size, and a recovery when it fails. Instead each block keeps them while it has room, and says so at the end of the forward pass.
Segments from before a recovery or a move have none.

## What it gains
On one host that stands in for 16 uneven machines of two cores, with 30 blocks of 64 x 64 x 64 cells. Three sets of machines, one run each, in turns. The new build also has the changes to moves, and a quarter more memory for cached ghosts, which only wide jobs get now. So **this is not this change alone.**

| machines' speeds | before | now | the reverse pass | moves | one node's peak, MB |
|---|---|---|---|---|---|
| 41 to 92% | 90.2 | 90.7 | 52.1, 55.3 | 1, 2 | 1,194, 1,586 |
| 49 to 97% | 70.3 | 65.0 | 42.6, 38.5 | 1, 0 | 995, 1,199 |
| 50 to 94% | 90.4 | 84.7 | 58.6, 55.4 | 2, 1 | 1,176, 1,372 |

All six had one digest. Slack can't help where one machine is always the slowest, as in the first set.

## Under faults
The second set of machines with a10d8823, one run each, all with one digest.

| fault | seconds | back at its step after |
|---|---|---|
| none; it moved once | 73.5 | |
| another machine dead for 5 s in every 10, ten in all | 102.4, or 39% more | 1.7 to 4.7 s |
| one killed in reverse, and later one paused for good | 79.9 | 2.8 s; 6.4 s |

These blocks are a quarter of the main job's. A job of 14 s on four machines took twice as long under those deaths: the first came after 5 s, and nothing had been saved yet.

Blocks that stay still keep only their inputs, buffers and cached ghosts. In the real traces an heir takes as long as they do to prepare, to restore and to record a tape, or longer, and all wait for it. A profile of that restoring was flat.

## What it broke
- Blocks now reverse in bursts. The pacer took a pause between two for a slow job, and saved every 2 s. In reverse it now averages the rate over 2 s.
- With few checkpoints, a block could advance far towards the next segment without using the tape. The simulator's audit caught a fault that redid more than one segment. Those rounds now count against the tape's length too.
