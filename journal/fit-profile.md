# Where a fit's time and memory go

## The problem
After [the looser trial steps](tolerance.md), a default fit was 1.37 times as fast as 0.3.0's by processor time, in 0.97 of its memory. The aims were 2.5 and a half. **Both are still missed.** All figures are a model's measurements.

## The profile
These are single runs on a busy machine, with a clock round each operation and stage.

| `bench larchmont --kind fit --shape 256 256 64`, two nodes of two threads | processor seconds in the blocks | wall seconds |
|---|---|---|
| five runs on the job's grid, one of which makes the recording | 62 | 38 |
| 86 coarse gradients, with the optimiser's steps | 19 | 21 |
| all else on the job's grid: screening, preparing, the rims, the regulariser | 21 | 11 |

The coarse steps keep one thread in four busy, so they should weigh more with each added thread. In the three-beat ventricles one coarse gradient took 11 s, and the job's own trial run 16.

**A wrong guess.** We thought that an untouched fine tape made up the memory. It is reserved, but costs none. Of a slab's 539 MiB, 328 are there before the first run, and 379 before the first coarse step. Halving that needs smaller arrays.

## What was tried
| change | result | |
|---|---|---|
| neighbours' places by runs of cells; no distances in the screening of activation times; fixed-length loops over the optimiser's pairs | 25.7 processor seconds for 26.5, in one run side by side on one core, with the same digest. A run on separate cores showed no gain. They were not timed apart | taken |
| a coarse tile freezes after 4 ms and not 16 if it is wholly on its plateau, and a crossing wakes only the neighbours of stirred octants | the same errors within 0.007 in twelve fits. Up to 27% fewer cell-steps in sheets, and under 1% in slabs. One pass in the ventricles took 16% fewer, but 159 processor seconds for 160 | lost; it was only a trial behind two variables of the environment |

## The result
On 16 idle threads, a slab's fit from files takes 53.6, 57.4 and 55.9 s for 0.3.0's 62.0, 62.3 and 70.9: **1.11 times as fast, and 1.58 by processor time.** It made 5 runs for 6, but 117 coarse gradients for 93.

## What is left
The longer coarse passes were chosen by cell-steps. By the clock they may lose where there are many threads, which was not tested. More blocks for a small coarse grid, or threads that share one, would be the next thing to try. No fit was timed on a cluster.
