# What grows with the cluster in a wide job

## The problem
[1,000 simulated nodes](calm-cluster.md) were back from a machine's loss of power only after 25 s. The target, for a killed one, is 8 s.

## The trace
Run again, it took 21.9 s: 4.7 until the next epoch was assigned, of which 3.8 are the limit of silence; 2.3 until all nodes had heard of it; and 14.9 until the first round had ended.

**Two thirds were the test's own doing.** Its job spread seven rounds over 40 s, and the simulator charges each of a block's tasks one round, the brief ones of a recovery too.
So we gave the job 80 rounds, killed the process, and counted all messages by kind, every two seconds.

## What grew, and what each change gains
These are simulated, with one seed each. The cost of a cold path is a guess: up to 2 ms for each other path that is being opened, and at most 8 s.

| what the count showed | change | before | after |
|---|---|---|---|
| The planner ranks the nodes anew, so each epoch had another tree, and nearly all its paths were cold | In a wide job nodes keep their places | from the assignment until all have loaded: 1.5 s | 0.15 s |
| A first order waited for a cold path at each of the tree's levels, and the setup was repeated meanwhile | The leader, whose paths are warm, tells all parents to open their links at once | 220 nodes with paths of up to 5 s all have the order: 11.7 s | 5.2 s |
| | | the orders' bytes at the start, on 1,000: 870 MB | 320 MB |
| A job changes all disks' room at once, so all nodes made new offers, each with 32 KB of padding and a record | They look at their room at times of their own | most offers in 2 s: 999 | 101 |
| Each node echoed to each of its forty peers twice a second | In a large cluster, every 2 s. Complaints to the leader are as rare | echoes: 37 a node and second, or a sixth of all messages | 11 |
| The leader's lookups asked all members at once, and it stood still for 1 s | 64 at a time; and after a loss one lookup covers more items | its lease was renewed 1.0 s late | no such warning |

| 1,000 nodes, all changes together | before | after |
|---|---|---|
| from the submission to the first step | 17.6 s | 12.3 s |
| back from a kill | 4.8 s | 3.3 s |

In both runs the kill came just after a save, so no step was redone. On 220 nodes, where some were, it took 4.6 s before and 5.0 s after, with 22 and 36 steps to redo.
Of the 12.3 s, 8 are the guessed wait for the 20,000 paths between neighbours.

Recording a save took 0.01 to 0.2 s, and the job's end showed nothing that grows. On 200 real processes with 2,048 blocks, the leader's event thread used 3% of a core, and its largest part was placement.

## Small blocks could keep only part of their ghosts
The [cache of ghosts](ghost-bytes.md) lives in what coded checkpoints leave of their budget. That is enough for blocks of 128 x 128 x 64 cells with some neighbours on their own node.
A block of 64³ among 1,000 nodes has 0.42 ghosts for each cell, all from other nodes, while half of its node's memory is unused.

`--shape 64 64 64 --blocks 2 2 2 --nodes 8 --round-steps 4` has the same ratio:

| the cache's room | MB of ghosts |
|---|---|
| none | 320 |
| as it was | 243 |
| twice that, or any more | 220 |

There a third of the cells are awake, and in the full run 0.44. A job on 128 nodes or more now gets that room too, where its nodes have it. On fewer nodes memory is worth more to a second job.

## What did not help
**A longer search for the placement.** With 2,048 blocks on 1,000 equal nodes, the busiest node of each moment has 1.59 blocks' worth of awake cells, and the mean one 0.87.
We took that for the search's limit of 0.3 s. Thirty times the tries gave 1.58. In the middle of the run two thirds of all cells are awake, so some nodes must hold two wholly awake blocks.
