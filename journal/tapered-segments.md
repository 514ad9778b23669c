# Segments as long as each moment's memory allows

## The problem
A large job's unit is the fewest machines on which it recomputes once. The full run's was 47 machines of 16 GiB, so 128 machines held two units and not three. All figures are a model's.

The plan had one length for all segments. The tape of that length had to fit at the busiest moment, beside the checkpoints so far. At every other moment much of the memory was idle.

## The options
| option | on paper | verdict |
|---|---|---|
| count the tape of [the core](band-core.md), and not of the band | 8% of the tape far from a fit, and so 4% of the memory | Not built. The guess already has the narrow band's 48 ms, and near a fit the core has about 50. The plan would be untrue for the jobs that users run most |
| drop the tissue's five inputs during the beat | 40 of 338 fixed bytes a cell | Not built: each recovery would fetch them again |
| **give each segment its own length** | up to 29% of the tape and the checkpoints | built |

With a tape of `t` for a round, a checkpoint of `c` and an awake share `a`, equal segments need at least `2 sqrt(c t S)`, where `S` is the sum of `a^2` over the rounds.
If each segment fills what the earlier checkpoints leave, the need is `sqrt(2 c t S)`. There are also fewer checkpoints, since quiet stretches get long segments. That matters as much, because the disks were nearly full.

## The design
`schedule/taper` goes through the beat once, and gives each segment the longest length that fits on every node. It replaces the plan by moments. The cursor needed no change, since it only asks where segments begin.
Such a plan is tight at every moment, so the planner first tries with 0.8 and 0.9 of the memory. A resumed beat cuts its segments at the saved checkpoints, which need no memory, unless the first cut has less work left.

## The plans
These are plans and not runs, for seed 1. Machines offer 12,800 or 3,200 MiB, and 7 GiB of disk.

| | equal | tapered | target |
|---|---|---|---|
| the full run's unit of large machines | 47 | **44** | 42 |
| the same for seed 3 | 46 | 43 | |
| its unit of small machines | 252 | **215** | |
| its checkpoints on 48 large machines | 93 | 68 | |
| the stand-in's unit of large machines; of small ones | 6; 27 | **5; 22** | 4 |
| the stand-in's recomputations on 4 | 1.8 | 1.8 | 1 |
| the full run's on 16 | 3.4 | 3.4 | 2 |

**All three targets are missed.** On 42 machines some have 13 blocks and not 12, which leaves them a tenth less. On 4 machines the stand-in has 348 bytes a cell for its tape and checkpoints, and needs over 400.
On 16 the full run has 83, so only smaller fixed arrays can help it.

## Against real runs
We printed the most that the tape and the checkpoints took of a node's limit. The sheet has 512 x 1 x 384 cells on one node, and the slab 256 x 256 x 48 on four. Each figure is one run.

| the plan counts checkpoints at 0.38 of the awake state, and fills | far from a fit | near a fit |
|---|---|---|
| the sheet, all of the memory | 0.74 | 0.86 |
| the sheet, 0.8 of it | 0.61 | 0.71 |
| the slab, all of it | 0.82 | **outgrown** |
| the slab, 0.9 of it | | 0.99 |

**So the first plan was untrue near a fit.** The guess is of the narrow band. Equal segments had hidden that, since most of their memory is tape, which holds only the core.
Checkpoints now count at their largest, 0.45, and the slab's tightest plan then used 0.98 near a fit. That is little room, and only those two jobs were tried.
The first plan's units were 43 and 186. A job that outgrows its plan still goes on from its save with a dense one.

That slab, far from a fit and with 840 MiB on each of four nodes of one thread, took 48.9, 43.2 and 47.0 s. In turns with it, 8b3b0c45 took 54.8, 55.2 and 60.6 s, and 1.32 times the cell-steps. The host was shared.
