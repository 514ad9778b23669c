# An idle machine shows that its host will rob it, but its trials don't

## The problem
On [500 machines of one core](thousand-machines.md), taken processors delayed a job by 77 of 161 s, and seven moves did not cure it. More nodes seemed slow than there were spares.
This is from those runs' timelines, and from each machine's `/proc/stat` of every second. A machine's *stolen share* is its stolen time over the time that it wanted, which is the stolen and the used.

## What the records show
**The robbed machines are many, and each can take over from the last.** In most ten seconds of the first job, a twentieth had a share of over 0.3, and a fiftieth of over 0.5. In the job with eager moves, a twentieth had about 0.5 or more.
While the busiest node was busy for 0.9 to 1 of the time, the tenth mostly was for 0.7 to 0.8, the fortieth for 0.45 to 0.6, and the median for 0.3 to 0.45. So relieving the worst few gains little, and twenty spares are too few.

**Spares were as bad as the nodes that they relieved.** Nodes 161, 202 and 79 lost little time until the first job's second move, and 40 to 50% of all time after it. Before the job, their shares had been 0.56 to 0.72.
We suppose that a trial of 20 ms fits into one turn that the host gives a machine which has just woken.

**The share of an idle machine foretells this.** These are the two first jobs, on 494 machines each.

| share in 10 s before the job | machines | mean share, 10 to 70 s into it | those that had over 0.45 for some 20 s |
|---|---|---|---|
| under 0.3 | 355, 286 | 0.05, 0.06 | 13, 12 |
| 0.3 to 0.4 | 43, 65 | 0.08, 0.09 | 2, 4 |
| 0.4 to 0.5 | 34, 43 | 0.08, 0.14 | 1, 5 |
| 0.5 to 0.6 | 24, 47 | 0.14, 0.17 | 2, 6 |
| **over 0.6** | 35, 52 | 0.31, 0.40 | **18, 41** |

So the share at work is about the cube of the idle one. Leaving out that last 9% of the machines would have avoided 59 of the 104 bad ones. The others became bad later, as did the one that set the pace for 46 s.

**A thin front does make sound nodes look slow.** In cell-steps for each second of the kernel's processor time, a tenth of the nodes were below 0.45 to 0.65 of the median early and late in a job, and below about 0.8 in mid-pass.
A node lags below 0.7. Such nodes then compete for the spares with the robbed ones, since spares go by rate and not by who is busiest.

## Left
- Rank the nodes to relieve by how busy they are, and count a thin front's fixed costs.
- Keep a tenth of a large cluster spare.
- Let blocks that stay keep their coefficients and tapes in a move.

## What was then changed
A machine of one core now weighs its trials by its stolen time, and no link is blamed in the first 12 s of an epoch on over 64 nodes. Each has a test that fails without it. **Neither has been timed on real machines.**
