# One planner of checkpoints

## The problem
On four real machines of 16 GiB, a gradient of 512 x 512 x 256 cells was 2% done after 394 s, with over half of the memory unused. We ran the planners at the true sizes, and found four causes.

1. **A cliff.** A plan could count on sleeping tiles only if it had a slot for 0.7 of its segments, since it gave each checkpoint the mean size. With fewer it dropped all savings, those of the tape too.
   Near the least memory, a dense plan has one slot and one round of tape, and computes 1,000 rounds 500 times each.
2. **The headroom.** A job whose least memory reached into the tenth that is left for small jobs got exactly that least: 741 of 800 bytes a cell.
3. **The disks.** A dense plan also counts dense checkpoints on the disks. So 7 GiB held four, where they hold 19 to 50 coded ones.
4. **Three opinions.** The leader knew no disks, no `memory_per_node` and no slack for a loss, and took every node for the mean one. `check` had a third variant. On 7 machines the leader expected one recomputation, and the driver planned 4.2.

The memory was unused because the footprint asks for 570 to 700 bytes a cell before any tape, while under 400 are touched. That is not mended here.

## What was built
`protocol/checkpoint_planner` replaces `protocol/recomputation`, `saves/room`, and the copies in `placement/job_demand` and `client/estimate`. It needs no model, so the leader runs it from a job's stored demand.
The demand keeps the guess of the band beside what was measured, since the driver has only the guess.

- Between the plan by the band's mean and the dense one, there is one **by the peak**. The tape and every checkpoint are as large as at the node's busiest moment, which holds for any number of slots. It is taken if it saves a fifth of the rounds.
- A job takes of the headroom what four checkpoints need.
- A job does not start on a plan of over 50 recomputations that also takes over half an hour with a core for each block. It waits for nodes or memory, or is refused with what it needs. Both numbers are judgements.
- `fewest_machines()` gives the fewest equal machines on which a job recomputes once, and still has a plan after some losses.

## Planned recomputations
These are forward passes after the first, by the driver's own schedule. They are plans and not runs. Machines offer 12,800 MiB, and have 7 GiB of their 8 free.

| job | before | the leader then expected | now, for both |
|---|---|---|---|
| 256 x 256 x 64 on two nodes with 1,300 MiB, or 650 bytes a cell | 499.5 | 28.8 | **3.4** |
| the same with 1,500 MiB; 2,000; 2,400 | 8.0; 2.7; 1 | 5.2; 1; 1 | 2.6; 1.8; 1 |
| 512 x 512 x 256 on 4 machines | 499.5 | 499.5 | **2.9** |
| on 5; 6; 7; 8 | 6.4; 5.0; 4.2; 1.07 | 5.2; 1.3; 1; 1 | 2.5; 1.9; 1.9; 1.07 |
| the full run on 16 | refused | | **refused**: it asks 770 bytes a cell, and they have 400 |
| on 32; 40; 48; 64 | 499.5; 8.0; 5.7; 1.2 | 499.5; 4.7; 2.9; 1.03 | 4.7; 2.6; 2.1; 1.2 |

The plan by the peak gives all of that gain but for the rows of 4 and of 32 machines, where the headroom adds 48 and 29 bytes a cell. The headroom alone would give them dense plans of four and two slots, or 8 and 29 recomputations.
With the blocks dealt in turn, the smaller job recomputes once on 8 such machines, and the full run on 73. The leader's deal differs, so those figures may be off by a machine or a few.

One real run tried the new plan: 128 x 128 x 64 cells on two nodes with 350 MiB, or 700 bytes a cell. It did not outgrow its plan, and gave the digest of a run with ample memory. Nothing was run on real machines.

## Not chosen
| option | why not |
|---|---|
| the mean size for any number of slots | it plans 1.9 for the case. But a few slots may all hold busy rounds, and the plan lends the room of a save between folds, which a slow job makes often. Outgrowing a plan means the dense one, and so 500 again |
| four slots as part of the least memory | it refuses the case, and short jobs that recompute often and still end in seconds |
| holding a job that has started | its saved checkpoints bound what the present beat recomputes, and waiting might never end |
| sending the measured band to the driver | it would also serve stimuli by regions, which have no guess. But a fit's trials measure a looser band than its last evaluation has |

## What failed
A pair's shares first lost their room for a lost node's blocks before the room for ghosts was added, which left a wide job no memory at all. An existing test showed it.
The half hour was first that of the placement, which grows when other jobs share the threads. An accepted job then did not start in a test of crowds, we think for that reason. Many small blocks on few cores can now take longer unrefused.

## What stays
- A job that has started can still get a plan of hundreds: if it loses nodes or gives up memory until it barely fits and has no guess of its band, or if it outgrows the band within a tight `memory_per_node`.
- The greedy deal in `placement/planner` keeps its rough formula for a node that lacks memory, since it asks for each block and node.
- The leader plans as if a job had no archive. That changes only which segments are preferred where nothing is saved.
