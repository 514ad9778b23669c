# A plan for each evaluation, by the tiles that woke

## The problem
On 49 machines, the first gradient of the full-size fit with `coarse = false` took 90 s forward and 540 s in reverse. It outgrew its plan, and went on with a dense one. A third of the memory and half of the disks were idle.

We first blamed the overrun. Asking the planner about that job showed three causes, of which it was the least.

1. **The disks were planned for vectors that are never saved.** A fit of `scale` counts 39 vectors beside its inputs. At most 17 are ever on the disks, and none in the first evaluation. The 39 took all of the planned room, so the job got the fewest checkpoints, which is four.
2. **Memory was planned for all 39 too.** The smoother's 11 and the regulariser's 3 exist only between beats. The ten pairs and the iterate's 7 don't exist at first.
3. **The guess of a fit's band was too narrow.** It took a tile to be awake for 27 ms, whatever the tolerance. A sheet of 384 x 384 x 8 cells had about 39 ms at 1e-6 and 35 ms at 1e-5. A slab of 256 x 256 x 64 had a peak share of 0.72, for a guessed 0.50.

## What was built
- `fit/register_counts` says which vectors exist when. The planner lends the others' memory to the beat, and their room on the disks to its checkpoints. The least memory is unchanged.
- A fit with a tight plan gets a new one as each evaluation ends, within its epoch. The next stage takes the new budgets to the workers. The kernel's leanness and the coding of ghosts stay.
- `saves/band_notes` puts the tiles of the last forward pass into each record. Both the driver and the leader plan by them.
- A block that runs out of room in its forward pass drops its checkpoints and its tape, and goes on to the end. So the next plan knows the tiles there too. Nothing is saved meanwhile, and that part of the pass is done again.
- Each overrun adds slack: 5% if it has shown new tiles, and 30% if not. The plan is dense only if the beat runs densely, if hardly a tile has slept, or after about six overruns.
- The leader's rule against over 50 recomputations now uses what the job has shown. So a job that has started gets more machines, or waits for them.
- The guess of a trial's band follows its tolerance. Its two constants were fitted to the two jobs above.
- A job that saves always spreads its checkpoints evenly, which costs no recomputation. For an eighth of the full run on four machines with 10 GiB, the longest stretch without a save is 105 rounds for 504.

## The plans
These are recomputations by the planner, and not runs. The job is the full-size fit, on 47 machines that offer 12,848 MiB and 6 GiB of disk, with the leader's deal. All rows but the last have the new guess.

| | first evaluation | second | from the eleventh on |
|---|---|---|---|
| all 39 vectors count | 5.7 | 5.7 | 5.7 |
| the same with ample disks, which is about the gain of cause 1 alone | 1.90 | 1.90 | 1.90 |
| **now** | **1** | 1.69 | 1.82 |
| now, with ample disks | 1 | 1 | 1.80 |
| now, with the old guess, which is untrue | 1 | 1 | 1.64 |

On 46 machines the first evaluation gets 1.67 with 6 GiB of disk, and 1 with 7. **So one recomputation is reached only in the first gradient, and barely.** Later ones lack disk, and then memory, for the pairs.

## Runs
The case `exact_fit_outgrows_its_plan` has 3.1 million cells on three nodes of one thread, with the full-size job's bytes for each cell. The host was shared and busy, and each figure is one run.

| first gradient | processor seconds, forward and reverse | reverse over forward, in another run | peak of 1,183 MiB | disk of a node, MiB |
|---|---|---|---|---|
| 2b1f9e3f | 25 and 126 | 4.5, with an overrun | 736 | 189 |
| now | 37 and 70 | 2.0 | 983 | 530 |

The losses had the same bits. **The forward pass costs more,** since it writes 76 checkpoints for 4, and touches more memory. The second gradient recomputed 1.85 times, and took 21 and 90 s.
The tape and the checkpoints reached 0.70 to 0.80 of their limit. Checkpoints coded to 0.27 to 0.41 of their awake state, for a planned mean of 0.38.
A fit of 14 iterations with a `memory_per_node` of 537 MiB, which is 1.35 times its least, peaked at 461.

## What failed
- **Seen tiles made a cautious job bold.** A job with no guess had dense plans. With its seen tiles it counted on checkpoints that code well, and outgrew its plan after a move. Two of 23 seeds of `adhex_sim --tight` showed it. It now uses them only after an overrun.
- At first only the last segment's tape could be given up. But checkpoints alone can fill the memory, and the next plan then knew nothing.

## What stays
- **No job measures how well its checkpoints code.** A job of a few hundred cells, all awake, still outgrows its first plan once. Of the seeds 72100 to 72219 of `--tight`, five fail for that, since steps are repeated. All five overran before too, and three failed. This is [units-11](bugs/units-11.md).
- The blocks are not dealt anew as the reverse pass begins, since that would cost a move. The first gradient's deal rests on the guess, whose gain in balance we could not measure on one host.

| not built | why |
|---|---|
| ending the epoch as the forward pass ends, if the seen tiles exceed the plan | The plan's margins would end many sound epochs, and an overrun costs little more |
| saving only every second checkpoint | It would halve the need for disk. But a fault would then cost more than the work since the last save |
| saves in the middle of a recomputation | A save's number is its tick, which stands still there. With even checkpoints, such a stretch is at most about a tenth of a forward pass at full size |
