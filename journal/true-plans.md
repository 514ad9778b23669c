# Plans that count what is in use

## The problem
A plan asked 640 to 770 bytes a cell before any tape, while real machines used under 400. So the stand-in (`bench larchmont --shape 512 512 256`) needed 8 machines of 16 GiB to recompute once, and the full run 72.

We preloaded a hook into each node that summed tcmalloc's live blocks by stack, four times a second. The job had 128^3 cells in 8 blocks on 4 nodes, 4,000 steps, and a save every 80, so that most fell between folds.

| bytes a cell | counted | in use at the heap's peak |
|---|---|---|
| the kernel's arrays, which are outside the heap | 236 | not measured apart |
| inputs, times, pull and gradients | 80 | 64 |
| samples and seeds | 48 | 41 |
| the padded gradient, and the base of its saves | 38 | 38 |
| ghosts' messages and pasts | 77 | 17; in a dense run 33 |
| saves, its own and those that arrive | 187 | 92; dense 133; at a fold 11 each way |
| **freed, and kept by the heap** | 0 | **up to 156** |

So the plan was wrong both ways. It paid for the worst save of every block at once, and for ghosts that are all awake and unpredictable. That hid the heap's idle memory, which it did not count at all.
Merely lowering the counts would have made the limit false.

## What was built
The rule is that **the least memory holds a dense run, and all that only saves time is optional.** The figures are bytes a cell that the full run's plan no longer needs.

| change | bytes | what it costs |
|---|---|---|
| blocks take turns to save, within a twentieth of the spare memory. A holder pulls at most 64 MiB at once | about 180 | a block may wait for others' writes; not timed |
| pasts are optional. A banded plan keeps them in the room of the messages, and counts them as it runs | 97 | a dense run near its least memory sends raw ghosts |
| seeds are made in eight stretches | 21 | eight readings of the samples' parity. Signals still need all at once |
| the base of the saved gradient is optional, and its chain is as long as the disks allow | 20 | without it each reverse save has all tiles so far |
| one beat's gradients get their registers after the tape has gone | 16 | |
| the paths of `model/band/paths.hpp` no longer hide in the room of the saves | -44 | |
| a process near its limit gives back what it has freed | the 156 above | fresh pages, only there |
| checkpoints are dropped as the reverse pass passes them, and the plan has a budget for each sixteenth of the beat | up to a third of the checkpoints | |

The disks had been planned for two dense steps, two sets of raw samples and the result, beside the checkpoints, and then a fifth was left free. But the result comes after the checkpoints have gone, and the store has its own reserve.
In 192 x 192 x 96 cells we measured: samples 10 bytes for each activated cell; a step at a fold 4, and each change of its chain up to 7; checkpoints 0.32 of the awake state on average, and 0.41 at most; pasts 7.

## The plans
PLANS

## Against measured peaks
PEAKS

## Wrong guesses, and what was not built
- We first lowered the margin on the guess of the band. On the grid above the guess has a peak of 0.59 and a mean of 0.26, where the run had 0.68 and 0.32. The margin is now 8% and 0.04 more.
- Ghosts first went uncoded only to save a fifth of the rounds. After a loss, the survivors then kept their pasts and recomputed more than the promise allows, which `LostWork` showed. They now go uncoded whenever that gives one recomputation.
- Dropping a checkpoint from memory once it is saved would leave only the tape. But the disks hold no more checkpoints than the memory does, and a failed save would end the epoch.
- Saving only every second checkpoint would halve the disks, but a crash would cost more than the work since the last save.
- A gradient's five inputs of the tissue, 40 bytes a cell, rest unused during the beat. Dropping them means fetching them again in each recovery, and two of them for the bound. That is the next step for the full run.
