# The process's own memory comes out of the spare part of the limit

## The problem
Footprints count a job's arrays. With roomy limits the kernel's peak figure for each node (VmHWM) stayed below `memory_per_node`:
401 of 427 MiB at 4,000 steps. With tight limits and frequent saves it did not:

| job | limit, MiB | largest peak, MiB |
|---|---|---|
| 24 blocks on 4 nodes, 1.15 times the least memory, a save every 40 steps | 178 | 184 |
| 4 blocks on 4 nodes, 1.3 times, every 20 steps | 344 | 383 |
| 2 blocks on 2 nodes, 1.5 times, every 20 steps | 280 | 319 |

An idle node takes 23 MiB. Besides, a block copies its adjoint and its accumulators before it encodes them, so each thread holds
nearly a third save where the footprint has two. The first test had a roomy limit and passed, which would have hidden both.

## Options
Only the last was built.

| option | why not, or why |
|---|---|
| Three saves in each block's footprint. | The copy is for each thread, not each block. A node with dozens of blocks would lose much of its room for checkpoints. |
| Add the process to the least memory. | Small jobs with small limits, which run well, would be refused. |
| Take both from what the limit has above the least, up to half of that. | Nothing more is refused, and a job without a limit is planned as before. |

The last job's peak was then 266 to 273 MiB in four runs. That was too near: its test later failed at 283 MiB, and six more runs gave 270
to 280, as did the build before local recovery. The one half had to cover both the process and the copies. The copies now have a
third of their own, and ten runs peaked at 242 to 256 MiB. A limit close to the least can still be passed, which the manual says.
