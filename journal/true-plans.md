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
| a first sweep frees the adjoint's arrays, for the paths that had hidden in the room of the saves | 0 | |
| a process near its limit gives back what it has freed | the 156 above | fresh pages, only there |
| checkpoints are dropped as the reverse pass passes them, and the plan has a budget for each sixteenth of the beat | up to a third of the checkpoints | |

The disks had been planned for two dense steps, two sets of raw samples and the result, beside the checkpoints, and then a fifth was left free. But the result comes after the checkpoints have gone, and the store has its own reserve.
In 192 x 192 x 96 cells we measured: samples 10 bytes for each activated cell; a step at a fold 4, and each change of its chain up to 7; checkpoints 0.32 of the awake state on average, and 0.41 at most; pasts 7.

## The plans
These are plans and not runs, for machines that offer 12,800 MiB and 7 GiB of disk. The last column also has [the lean kernel's](lean-kernel.md) smaller arrays, and a deal of the blocks that is evenly awake, as the leader's is.

| | before | the first two changes and the last two, and the disks | now |
|---|---|---|---|
| the full run's least memory, bytes a cell | 760 | 536 | **303** |
| the stand-in's recomputations on 4 machines | 2.65 | 1.95 | **1.74** |
| the fewest on which it recomputes once; with 3,200 MiB each | 8; 40 | 7; 42 | **6; 25** |
| the full run's recomputations on 16; on 32 | refused; 3.3 | refused; 2.7 | **3.6; 1.9** |
| the fewest on which it recomputes once; with 3,200 MiB each | 72; 411 | 56; 258 | **47; 249** |

**With a lean kernel the stand-in recomputes once on 4 machines, and the full run on 40.** We first took that plan, at a guessed price of 1.15. On real machines the lean kernel then took about 1.5 times as long, and the kernel is about 0.6 of such a job.
So its price is 1.3, where 1.74 recomputations cost 1.19. A plan turns lean only beyond 2.2 recomputations, and `fewest_machines` does not count on it. The two plans were not timed against each other.

**We aimed at two recomputations for the full run on 16, and missed.** That takes 21 checkpoints. Its memory holds 7, and its disks 11.

## Against measured peaks
No constant was fitted to these jobs. Each had 8 blocks on two nodes. The first six had two threads each, a save every 40 steps, and 1.3 times its least memory as `memory_per_node`. They are single runs.

| job, of 192 x 96 x 64 cells | limit, MiB | the larger peak |
|---|---|---|
| a dense gradient | 222 | 171 |
| a gradient with a mask | 178 | 151 |
| a gradient with signals | 274 | 206 |
| a forward run | 131 | 92 |
| ten Tusscher, with a quarter of the cells | 284 | 226 |
| a fit of two iterations | 573 | 350 |
| a stand-in of 128^3 cells and 2,400 steps, on one thread each, with **400 bytes a cell** | 400 | 377 |
| the same with 720 | 720 | 519 |

The two stand-ins had one digest and no recovery. Ten Tusscher outgrew its plan once, and went on densely. We blamed the coded shares, which had been measured with two states, and now count further states and their pasts in full. It still outgrows its plan, and we have not found why.

## One large block on many threads
One dense block of 96 x 64 x 64 cells on each node, with four threads and a save every 20 steps, peaked at 178 to 198 MiB for a limit of 155, and so failed `test_the_peak_is_within_the_budget`.
We blamed the kernel's rings, and tried to count them. A further save in the least memory did not help, and nor did 32 MiB for the rings (6c24db8c), which gave 197 for a limit of 179.

The rings are only about 1.3 MiB a thread. `/proc/PID/smaps` at the peak showed 100 MiB of mapped arrays, where one thread has 35. By the kernel's sizes the rest is a round's seams, 7 MiB, and the rows that its strips hand on, 3 MiB, with what they had outgrown.
Those were the scratch of the thread that ran the round, and any thread may run the next one. So in time **every thread kept a copy of what only one used at a time.**

| peak in MiB, on four busy cores | limit | 1 thread | 4 | 16 | 32 |
|---|---|---|---|---|---|
| before | 155 | | 178 to 198 | | |
| seams and handed rows are lent from the process's shelf | 155 | 131 | 144, 144 | 198 | |
| and a lean block has no seams, and borrows its rings too | 155 | | 140 to 148, in seven runs | 152 | 208 |
| and the least memory counts the copy of a large save that is being encoded | 162 | | 141, 143 | 153 | |

The digests did not change. A block that is not lean keeps its seams, and a plan under a limit leaves room for one on each further thread, or turns lean. With a limit of 278, the peaks were 202 on 4 threads and 240 on 16.
A lean block's threads now share only strips, of which there is one for every 12 rows. That may slow a lean node that has fewer blocks than threads, and was not timed.
Each thread still keeps about 2 MiB of small scratch and of the heap, which the least memory does not count. So 32 threads pass this tight limit, by less than the manual allows.

## Wrong guesses, and what was not built
- We first lowered the margin on the guess of the band. On the grid above the guess has a peak of 0.59 and a mean of 0.26, where the run had 0.68 and 0.32. The margin is now 8% and 0.04 more.
- Ghosts first went uncoded only to save a fifth of the rounds. After a loss, the survivors then kept their pasts and recomputed more than the promise allows, which `LostWork` showed. They now go uncoded whenever that gives one recomputation.
- Dropping a checkpoint from memory once it is saved would leave only the tape. But the disks hold no more checkpoints than the memory does, and a failed save would end the epoch.
- Saving only every second checkpoint would halve the disks, but a crash would cost more than the work since the last save.
- A gradient's five inputs of the tissue, 40 bytes a cell, rest unused during the beat. Dropping them means fetching them again in each recovery, and two of them for the bound. That is the next step for the full run.
