# One pool for a node's tapes, planned by the band

## The problem

One job of the Larchmont kind filled its machines, so a second waited. A block of 128 x 128 x 64 cells, in rounds of four steps, was budgeted 2,700 MiB:

| | MiB |
|---|---|
| a dense tape of 32 rounds | 1,570 |
| 31 dense checkpoints. They code to a fifth of that or less, and the cache of ghosts takes the rest | 500 |
| the rest: the kernel's arrays, registers, samples, predictors, and two saves with their accumulators | 630 |

Such a block's process peaked at 1,850 to 1,930 MiB, of which about 380 were neither tape nor checkpoints.

## What was built

1. **A pool.** Slots have the size of a round's awake lines, and are cut from one mapping for all of a job's blocks on the node.
2. **A plan by the band.** Where the dense plan would recompute twice, the driver plans with each node's guessed peak of awake cells for the tape, and their mean for the checkpoints. It also lends out the room for accumulators, which only a save between folds needs.
   The pool counts slots, checkpoints, cached ghosts and such saves against one limit. At the limit it throws, and the job goes on from its save with a dense plan.
3. **The leader prices memory the same way,** and spreads a second job over all nodes if its fair share of the nodes lacks the memory.
4. **Where nothing is saved, a large tape is half as long,** since more checkpoints then cost no bytes on the network.

## What each gains

Runs in turns on a quiet 32-core EPYC guest with AVX2, several side by side, at a time when its speed drifted by 20%. "Before" is the commit before the pool.

| `bench larchmont --shape 256 128 128 --blocks 2 1 2 --threads 4`, in rounds of 8 | peak, MiB | user seconds, side by side |
|---|---|---|
| before | 7,110 to 7,160 | |
| 1 alone: 16 rounds of tape | 7,130 to 7,430 | 296, 278 to 282, 230 to 237 |
| with 11 rounds | 5,710 to 5,800 | 296, 285, 224 |
| with 4: 8 rounds | 4,820 to 4,910 | 299, 286, 241 |

**The first pool alone gained nothing,** against our guess of a third. It took the lowest gap that fitted, and touched an eighth more than it expected. On a node with one block it even raised the peak from 1,880 to 2,171 MiB.
A model of the allocator, with bands that swell and shrink, showed why:

| touched over needed, with 32 rounds of tape | one block | four |
|---|---|---|
| first fit | 1.28 | 1.19 |
| best fit | 1.32 | 1.17 |
| first fit, sizes in sixteenths | 1.26 | 1.20 |
| segments from the two ends in turn | 1.00 | 1.14 |
| **the same, and no slot is used again in place** | 1.00 | 1.08 |

With the last, that block peaks at 1,831 MiB, and the four blocks above at 4,616, where 0.3.0 took 7,273. With first fit, a fit of 128 x 128 x 64 cells and 2,400 steps on one machine took 1,521 for 2,105. These are single runs.
The other tables here are of first fit (3c27dd59 has it). The pool should pay most where a node's blocks peak at different times, as in the ventricles, which were not measured.

| `--shape 256 256 64 --blocks 4 2 1 --round-steps 4 --nodes 2 --threads 4 --save-every 128` | seconds | recomputing | peak, MiB | ghosts; saves, MB |
|---|---|---|---|---|
| before | 76, 56, 62 | 96, 83, 88 | 4,000 | 416; 1,629 |
| before, with `--memory-per-node 2800MiB` | 92, 74, 78 | 176, 156, 157 | 1,880 | 1,379; 2,074 |
| now | 59, 54, 45 | 89, 75, 66 | 3,870 to 4,090 | 416; 979 |
| now, with that limit | 64, 59, 48 | 93, 79, 68 | 2,360 | 1,063; 1,254 |

So 2 makes half the budget cost 5 to 8% of the time, where it cost 21 to 34%. The resident memory is then 0.59 of what it was, and not half.
On a simulated cluster with 3,200 MiB for each block, two such gradients now get 1,440 each and recompute once, in segments of 11 rounds. Without 3 the second got half of the nodes, and waited.

## Why a lone job still takes all that it can use

Half the memory means segments of half or a third the length, so two or three times the checkpoints to save, and no room to keep ghosts for the recomputation. Above, that was 1.66 times the bytes.
So a job is halved only when another comes. Two fits don't fit in that way: by the footprint's count, their optimisers' vectors take about 430 MiB a block more.

| not built | why |
|---|---|
| saving only every second checkpoint | a recovery would then recompute more than the work since the last save |
| failing when no gap holds a slot | a dense plan must never fail. The pool maps more, and gives gaps back to the system |
| slots in pieces, so that there are no gaps | the kernel reaches from one plane of a slot to the next |
| trimming the 380 MiB | no part that could go is over 50 MiB: the kernel's copy of the tissue, the seeds, the results' copies |

**A margin that was too thin.** Checkpoints were first taken to code to 0.4 of their size, with 0.04 more cells awake than guessed. A block with 1,300 MiB outgrew that in reverse, and recovered with the same digest. They are now 0.45 and 0.05.

## Taping the first sweep: not built

By arithmetic, for 64 such blocks with 3,200 MiB each: the whole tape is 0.44 x 49 MiB x 1,000 rounds, or 21 GiB a block. Beside the tape that the reverse pass needs anyway, under 700 MiB are free, and most of that keeps ghosts.
Even all 2,250 MiB beyond the fixed part would hold a tenth of the rounds. The recomputation is a quarter of the kernel, so that is **2.5% of the kernel, or 1% of a run on real machines.**
A check to replace the recomputed states' hashes would have to run in those rounds, and the prototype of its identity missed some faults. Small jobs could tape everything and gain the whole quarter; they would need that check first.
