# What a unit's machines wait for

## The questions for real machines
Processes on one host have no stolen time, no uneven processors and no tunnels, so they can't answer these.

1. In a unit of six machines, how much of the waiting is placement, and how much is lockstep? Do rounds of 8, more blocks or no saves shorten it?
2. Why do eight users' jobs restart, and why are they uneven?
3. Do four beats on 65 machines take as long as one on 17?
4. Where does a gradient from Python spend the time that the cluster does not?
5. What do a ghost cache and fewer checkpoints gain in units, in turns with the build before them?

The job is the stand-in, `bench larchmont --shape 512 512 256`, on shared virtual machines of 4 cores. The first cluster had Zen 4 guests, and the later one quicker ones, so compare only figures that stand side by side.
Each build had one digest for each job. **No change here was shown to raise the gradients an hour.**

## A unit of six
Three groups of six machines each ran four variants as first jobs, in different orders. The parts are the mean thread's seconds, and means of the three runs.

| | seconds in each group | kernel | packing | saving, network and tunnels | waiting for neighbours | GB of ghosts; of saves |
|---|---|---|---|---|---|---|
| as it is | 200, 224, 207 | 95 | 10 | 29 | 39 | 19; 21 |
| no saves | 179, 168, 180 | 92 | 10 | 15 | 28 | 19; 1.6 |
| 128 blocks in place of 50 | 197, 214, 199 | 94 | 15 | 35 | 26 | 20; 22 |
| rounds of 8 | 206, 252, 212 | 103 | 10 | 33 | 43 | 29; 22 |

- **Saves cost 16% of a unit's time,** half in each pass. We had priced a reverse save at 100 ns for each of a thread's cells, and it takes about 350 with the waits that it causes.
- **Waiting for neighbours is under a fifth,** and the front is the least of it. The timeline put 22 to 24 s down to slower processors, 11 to 17 to cores that the hosts took, and 4 to 15 to more work. In each twelfth of one run, no machine's share of the cell-steps was over 21% or under 14%.
- **More blocks trade waiting for packing,** and gain 3%, which is within the noise. On 17 machines, 100 blocks took 73, 76 and 69 s beside 66, 65 and 74.
- **Rounds of 8 lose.**

We did not interleave two jobs on one unit. Its memory holds only one, and [pairs](jobs-in-pairs.md) gained nothing where it held two.

The size of a unit matters little. A job's machine-seconds over its kernel's were 1.9 to 2.1 on five machines, 2.0 to 2.2 on six or seven, 2.2 on nine, and 2.7 on sixteen.
Jobs are uneven for two reasons. Machines are grouped by speed, so one unit's kernel took a third longer than another's. And the seeds differ by 14% in their awake cells: the heaviest needs six or seven machines, and computed up to a quarter more on five.

One of [six full jobs on 128 machines](where-the-time-goes.md) had been far slower than the others. Its result shows a second evaluation and 2.2 times the cell-steps, so it ran again with a wider band. No machine was at fault.

## The changes

| change | what it gains by itself |
|---|---|
| **A plan that counts on the band keeps midpoints only if the ghost cache fits too,** and two short segments share a stretch of that cache (424e5dff). Midpoints used to crowd the cache out, and were then dropped themselves | Jobs on six machines sent 15.3 GB of ghosts for 16.5, by the means of six and seven jobs. The reverse pass sent 1.8 times the forward one's bytes in one run, where it had sent 2.1 to 2.3 and a full cache gives 1.2 |
| **On a shared cluster a plan keeps no room for a lost node's blocks.** That room had cost half as many checkpoints again, which the rule did not count | The lightest seed saved 14.1, 16.4 and 17.5 GB on six machines, and 15.0 and 15.6 before, so nothing was shown in units. Alone on six, where that room is still kept, it saved 21 GB |
| **A job is stopped to shrink or grow only for a plan that has been made** | A test's job that fits on no fewer machines is no longer stopped. No real run had such a stop, before or after |
| **A small job stays small while it lacks threads,** for up to five minutes | Not timed. The mover had relied on such a job turning large, and now looks at its age |
| **A lone banded job counts that idle threads help its large blocks,** and so takes a machine for each block if there are so many | 79 and 76 s on 50 machines, each with a move, for 97 and 86 on 16. On 17 it still leaves a spare |
| **Beats that run side by side write their maps during the reverse pass,** as one beat does | The result takes 1.1 and 1.3 s after the last round, for 4.0 and 3.9. The reverse pass now bears those bytes |

Together, six users' jobs on 17 machines ran in two groups, in opposite orders:

| seconds for each gradient | before | after |
|---|---|---|
| the first group | 59.1 | 63.2 |
| the second | 71.6 | 62.3 |

Both runs after the change were held up by the rule below, which was then taken back. The waves were not timed again without it.

## What lost
- **Letting a job start on four fifths of its unit,** so that no other is stopped for one machine (22e516e5). It saved that restart, which costs the other job about 20 s. But in both groups the heaviest seed then ran on five machines, computed 17 and 25% more, and ended last or next to last.
- **Keeping each beat's team on machines of its own** (d7f29c20, f1ddeb4f). See below.
- **A model of a node's time that heeds which of its blocks are awake** (5726eaea). Its plans were at most 5% better by its own measure, and worse by the old one.
- **Dropping the bisection's cut into equal boxes,** to save 45 lines. Jobs then no longer spread to a node that joins.

The leader no longer remembers when the blocks of a user's last such job were awake. [The guess](first-job.md) gave 59.4 s in a simulation where the true phases gave 59.3, and the second of two gradients from Python was no quicker than the first. That was not tried on a heart with a scar. A fit still learns from its own evaluations.

## Four beats
`bench larchmont --beats 4` paces the tissue from four sets of sites. Each beat has 4% more awake cells than the lone one. The job took 58 to 60 of 65 machines, and had one digest in both layouts and through three moves. A star marks a run that moved.

| seconds | a first job | a later one | over one beat on 17 |
|---|---|---|---|
| one beat on 17 | 97.3 | 86.3 | |
| **four, with the teams' blocks mixed on the machines** | 137.8* | 115.2* | 1.42, 1.33 |
| each team on 15 machines of its own | 118.6 | 132.8* | 1.22, 1.54 |

The target was 1.3. We had guessed that mixed teams would all wait for every slow machine. But a machine that waits for one team computes another. Separate teams ended their reverse passes 20 s apart, and the quick ones' machines stood idle.
The two tie, so the search still mixes them. The result took 4 to 8 s to write in both, for 1.2 s with one beat.

On the later cluster, with the maps written early and that day's other changes to the kernel and its threads, **four beats took 92.8 and 80.6 s on 61 and 64 machines.** One beat on 17 took 77.1, 72.5 and 77.9 s as a first job, and 65.3 and 74.4 as a later one.
That is 1.20 times by the first jobs' median, and at worst 1.28. The later job took 1.08 to 1.23 times as long. Four beats ran once as each. With a node killed half way back they took 105.1 s, were back at their step after 10.6, and had the same digest.

## Half of the full run on 65
It ran once with each build: **129.8 s, for 113.3 with 0.5.0,** where the target is 1.6 times as fast. The forward pass was quicker, 43 s for 48. In reverse the job left a machine at 52% of its speed.
Then, 1.4 s into the new epoch, two other machines were taken not to reach each other, though no fault had been made. The job gave up one of them, and so went back to the slow one, which set the pace for 31 s in all. We did not find out why that link was silent.

The timeline dates the fault back by the limit of silence, so the verdict came after 3.4 s. All that time the two machines were idle and waited for each other, which neither had done before the move. So their link was probably new, and carried neither ghosts nor the leader's probes. The verdict was right by what the leader could know.
The move's 14.1 s include the second recovery: 3.4 s of silence, 2.7 s to load again, and 8 s to repeat 116 steps at the slow machine's pace. [More turns](where-the-time-goes.md#half-of-the-full-run-on-65) are on another page.

## From Python
`bench/users_clock.py` took 101 and 105 s on the machines on which the command took 97 and 86, with another tissue. The client spent 17 to 24 processor seconds on each.
In a profile of half that grid, checking and cutting the six fields took 3.7 s and fetching 0.9, and no function had over a sixth. Nothing was changed there.

## What is left
- **Saving only the checkpoints at folds** would take a quarter to a half off a unit's saves. But after each fault or move, the rest of the reverse pass would recompute half as much again, and most wide jobs move once.
- **Reverse saves every 10 s on 16 machines,** in place of 4, would gain about 4% by the price above. A kill would then cost 3 s more, where its whole target is 3. The pacer is unchanged.
- **The planner counts a tape for the whole band,** though only its core is taped. Where the core is much narrower, segments could be longer and units smaller.

## Later questions
These too need stolen time, tunnels and real disks. They took 17 machines of 4 cores, ten more for units, and 76 of one core. The machines were slower than on earlier days, and each build had one digest for each job. The trial build is 7b8bdc52.

1. Do all machines wait at once for longer than with 0.5.0 because ghosts are gathered, or because cores stay awake?
2. Where does a save's processor time go?
3. Would a job gain by leaving a machine that stays at two thirds of its speed?
4. Are jobs planned sensibly on machines of one core and 4 GiB, and do several run at once?

### Gathering lengthens the common wait, but was not shown to cost time
These are first jobs of the stand-in on the 17 machines, in turns. A star marks a run that moved.

| | seconds | all waited at once | the mean thread's ghosts in transit |
|---|---|---|---|
| 0.5.0 | 110.1, 113.6, 126.8* | 22.9, 20.8, 20.8 | 4.1, 4.4, 4.8 |
| as it is | 108.7, 108.3, 121.8 | 21.7, 25.4, 26.3 | 4.8, 5.4, 5.2 |
| each block sends by itself | 99.3, 113.1*, 110.0 | 19.5, 20.9, 22.5 | 3.9, 4.3, 4.4 |
| `ADHEX_AWAKE=0` | 112.1*, 150.1* | 21.5, 26.1 | 4.5, 6.5 |

The common wait is 3 s longer than with 0.5.0 here, and without gathering it is as with 0.5.0. But the job is then 5% quicker by the means and 1% slower by the medians, and the tunnels take 0.6 s more of each thread.
So gathering stays. Removing it would save about 110 lines, and has not been tried on one core, where packets cost most. A further run as it is was ended by our script after 100 s.

### Saves
No one function is their cost. In two profiles of a unit's forward pass, the tunnel had 6% of a machine, the node's network and disk threads 8 to 9%, the system's workers 4 to 5%, the parities 2 to 3%, and coding under 2%. Ghosts share the first four.
Clearing fresh pages had 7 to 11%, in a first job. The data folder was on a loop device, which doubles the system's work for a write.

We tried fewer checkpoints, by preferring the plan with the longest segments. A unit of six saved 18.5 GB for 17.1, and 32 small machines 21.5 for 20.9 and 19.8, in slower runs. So that gained nothing, and the pacer is unchanged.

### A machine that stays mildly slow
On 128 machines [a job never left one that cost it 20 s](where-the-time-goes.md#the-full-run-on-128). The rule explains that: a move off a machine above 55% is priced at 8 s, and the rest of the job must gain three times the price.

We kept the 8 s as the evidence that a move needs, and gave the move its true price (aa380165). In the simulator a job of 47 s with one lasting straggler then took 61.7 s for 69.7, and 61.6 for 78.4. Jobs of 100 and 170 s were unchanged.

**On real machines it did nothing, and was taken back.** Two busy loops slowed one machine to 50 to 65% from 40 s on. With the old rule the jobs took 113.4 and 111.6 s on 17 machines, and 120.4 on ten. With the new one they took 124.4 and 131.3.
Only the last one moved, for machines under 55%. The leader's log showed why: two or three other machines are nearly as slow, so the promised gain hovers between 0.05 and 0.15, and the evidence starts again whenever it falls under 0.1. The planted machine cost the jobs on 17 little more than their usual noise.

### The silent link
No link was called cut in these runs, which had about 950 starts of an epoch on a node. Nor was any in 22 minutes on 999 machines. Reading the code gave no way for a sound new link to stay silent for 3.4 s. It is still untraced.

### Machines of one core
The job is the stand-in in 4 x 4 x 4 blocks, which are the full run's. Users' jobs ran side by side, and the first got the quickest machines.

| machines | plan | on the quickest, s | on the next, s | machine-seconds | GB of ghosts; of saves |
|---|---|---|---|---|---|
| 64, with 0.5.0 | recomputes once | 260 | | 16,700 | 42; 48 |
| 32 | the same | 258, 257 | 299 | 8,300 to 9,600 | 34 to 38; 20 to 22 |
| 25 and 26 | [tapered](tapered-segments.md) | 383 | 405, with another seed | 9,600 and 10,500 | |
| 22 | recomputes 1.8 times | | 459 | 10,100 | 47; 30 |
| 22 | a lean kernel, once | 359 | 64% after 357 | 7,900 | 32; 18 |

- **A machine for each block is no quicker than one for two.** A block that is wholly awake sets the pace in both. So the gradients an hour follow from the number of units.
- **Units below two blocks a machine gain nothing,** whether they recompute more or turn lean. On 4 cores it was the same: four machines took 311 s with 1.7 recomputations and 269, 289 and 400 s lean, where six took 183 and 245. So the lean kernel's price stays.
- **The unit with the slowest machines is far slower.** Among 76 machines it also has the five keepers, and it had done only 57 and 64% after 480 s. It then did not spread to idle machines within a minute, which we did not trace.
- No thread spins, and no machine used over 70% of its memory.

**Fewer jobs ran than there were units.** Three users' jobs with a unit of 21 ran on 38 and 33 machines, and the third waited. In the simulator, 999 machines ran four jobs where they had five units.
The placer judged a unit by its first deal, which is compact, so that all of a node's blocks are awake at once. That deal would recompute, so the job took half as many machines again. A banded job now trusts its unit (fb30c3d3), and the three jobs ran on 25, 26 and 24.
That did not raise the rate on these 76 machines, for the reasons above: the two jobs had taken about 335 s.

Two more changes keep the searched deal within its memory. A large unit has a tenth more machines than the planner's own deal needs, since on the bare unit three of four seeds recomputed 1.8 times. And a job that shrinks deals all its blocks anew. Both were judged together, in the simulator.
