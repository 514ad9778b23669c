# moved-1: a job beside many tiny ones kept only four checkpoints

**Found** by a model, working as a tester of the promises.

**How it showed.** One recovery of a job of three beats redid 4,546 steps, where its saves allowed 3,392. We suspected the job's seven moves, and then a lack of memory. The node had given out 423 of its 3,072 MiB.

**Cause.** The pieces on the disks showed a binomial schedule with four checkpoints for 15 segments, which is the fewest that a plan makes. Each job got an even part of its node's free disk.
The disks had 768 MiB, and the node that took the job had 14 others, which needed 14 MiB in all. The job got a fifteenth, and recomputed its last two beats about once more. That is counted as the fault's cost.

**Fix.** A job gets its part by size, if that is more than an even part.

**Test.** `AJobBesideManyTinyOnes` in `test_node`. The tester's run was not repeated: it had never shown the fault a second time.

**Left.** On a disk that is really short, a fault still costs more than the work since the save.
