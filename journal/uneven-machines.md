# Placement has little left to give, so it must chiefly know the speeds, and keep still

## The problem
On [sixteen machines](sixteen-machines.md), the busiest node of each moment delayed a job of 79 to 98 s by 15 to 27 s. Five moves were made for passing spells, and lost time.

## What the delay is made of
From the timelines of the five jobs that did not move, in buckets of 0.4 s. Each row adds one cause to the nodes' work, and gives what that adds to the busiest node's lead over the mean. So the order matters.

| cause | seconds |
|---|---|
| uneven counts of awake cells, partly on purpose | 8.0 to 10.1 |
| uneven packing and messages | 1.0 to 1.7 |
| lasting slow processors, beyond what placement made up for | -0.8 to 3.0; first jobs have the most |
| the kernel's own swings | -0.6 to 1.0 |
| saves | 0.3 |
| the tunnels, which only a full node must wait for | 2.0 to 3.6 |
| the keepers' and the leader's own load | -0.1 to 1.1 |
| stolen time | 1.1 to 5.1 |

## A model
**All figures below are simulated,** for 16 x 4, 128 x 4 and 1,000 x 1 cores with the Larchmont job. The product's planner places the blocks. Each round of a node starts when its neighbours have ended the last, and takes
what `Loads` says, with the blocks' times and costs perturbed, over that second's recorded speed of a real machine. One factor was fitted, to the real mean work of 52 s, and a round's latency was set to 7 ms.
On 16 machines it then gave 80 s (71 to 90) with a forward pass of 29, for the real 79 to 91 and 28 to 36. The table has three quarters of those costs and 5 ms, as we expect them now.

| placement | 16 | 128 | 1,000 |
|---|---|---|---|
| *the mean node's work* | 39 | 51 | 43 |
| *machines of equal and steady speed* | 55 | 69 | 76 |
| no speeds known | 69 | 113 | 172 |
| one trial of each node | 67 | 105 | 122 |
| **five trials** | **65** | **100** | **119** |
| and the spare works too | 64 | 101 | 121 |
| or twice the blocks | 65 | 110 | 148 |
| or ten times the search with annealing, any number of blocks on a node, and the spare | 63 | 98 | 115 |
| the same, with the true speeds of the last 30 s | 61 | 96 | 110 |

So no fixed placement that we could find gains over 4% with the speeds that can be known. We kept the search, the blocks and the spare. Most of the loss at scale is from swings of a second or a few, which only [slack](recomputing-while-waiting.md) can absorb.

## What was wrong
| fault | change |
|---|---|
| Whenever a node lagged, its usual pace was reset to 1. So a machine that swung about 0.7 looked like a good spare | the usual pace is kept. It starts anew only after a deep spell of over 10 s, and at the end of one |
| A new job was placed by the spells of that moment, and left out five of 128 good machines | it is placed by the usual paces |
| Among many nodes some always lag, so a plan for that moment's speeds always promised much | only what a plan would have gained on later speeds is evidence |
| While a job recovers it measures nothing, yet an old finding went on counting as evidence | it counts no more |
| A first job came before any trial, which on 1,000 nodes took 25 s | nodes time themselves while they wait to join, and their first five reports come five times as often |

With the real leader and pretended jobs on the same records of speed, and moves of 3.5 s, or 5 s on 1,000. Mean seconds and moves of 40, 12 and 3 seeds:

| job | before | now | now, if it may not move |
|---|---|---|---|
| 16, first | 58.0, 0.50 | 55.5, 0.23 | |
| 16, later | 53.7, 0.20 | 52.3, 0.05 | 52.3 |
| the same, with one machine at half its speed from 20 s on | 61.3, at worst 77 | 59.7, at worst 64 | |
| 128, first | 94.1, 0.67 | 93.1, 0.75 | |
| 128, later | 95.0, 1.58 | 85.7, 0.17 | 84.4 |
| 1,000, first | 123, 2.0 | 124, 1.3 | 142 |

On 128, in a draft that took 87.0 s, leaving out the trial of plans cost 2.9 s, and placing by the spells 0.7. The row of 1,000 is that draft's too.
Its first placement is still poor, perhaps since a simulated trial on one core errs by up to a half. We have not measured a real trial's error.

**Single blocks that move with no new epoch** were not built. With moves of 0.2 s, the later jobs took 52.2 and 85.4 s. That kept the policy's first guess of a move's price, so it understates them; the model of [the first job](first-job.md) found no gain either.

## Dear moves
`DearMovesAreSoonGivenUp` was said to fail for one in four shifts of the simulator's draws. Of 16 other triples of seeds, each now makes a single move, and one falls below its bound of 0.9, at 0.88.
That one move is the measurement, and takes 60 of 700 s. Relieving all slow nodes in the same move, so that it would pay, changed nothing, and was dropped.

## Left
On one core, a node's rate includes the time that its own messages take from its tasks. So a node can look slow because it is busy.
