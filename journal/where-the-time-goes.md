# Where the time goes

## The question for real machines
The full Larchmont gradient does not fit on one host. Before this round's work on clusters: how far is it from the hardware's limit on 128 small machines, and do the machines lose that time computing, in a tail, or waiting?

## Before: 17bfc327
This is one run of `adhex bench larchmont` (537 million cells, 4,000 steps, 512 blocks) with default settings, on 128 shared virtual machines of 4 cores. Their network runs through tunnels on those cores.

**It took 185 s, and the limit is about 11 s.** The band computes 0.416 of the cells, or 0.89e12 cell-steps in each of three passes. The kernel must move 117 bytes for the three (22 forward, 34 recomputed and 61 in reverse, by a count of its cache lines), which makes 104 TB.
A streaming loop on all four cores of each machine got 18.1 GB/s a core (8.0 on the worst, 26.9 on the best), or 9.3 TB/s in all. The limit leaves out ghosts and saves. A narrower band or a leaner kernel would lower it.

Times are seconds from the start, good to a bucket of 1.6 s. The shares are of the mean thread, until 90% were done. `bench/tails.py` made the table from the job's timeline.

| phase | begins | half done | 90% done | last done | computing | sending | saving | core taken | waits for ghosts | waits for threads | waits for orders | not in the job |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| loading | 0.0 | 0.6 | 0.6 | 0.6 |  |  |  |  |  |  |  |  |
| forward | 1.5 | 80.0 | 80.0 | 80.0 | 15% | 6% | 2% | 8% | 56% | 10% | 3% | 1% |
| reverse | 80.0 | 182.0 | 182.0 | 182.0 | 23% | 6% | 3% | 10% | 45% | 12% | 1% | 0% |
| finishing | 182.0 | 182.4 | 182.4 | 185.5 |  |  |  |  |  |  |  |  |

**There is no tail, since the machines run in lockstep. They mostly wait.** The slow machine is not last at the end; it holds up all others in every round. The timeline puts 93 s of delay down to the machines that set the pace:

| why a machine was the slowest of its moment | seconds |
|---|---|
| its host took its cores | 75.6 |
| a slower processor | 8.7 |
| its disk | 4.7 |
| more work | 3.7 |
| its network, or a stall | 0.3 |

No machine set the pace for more than 16 s. For another 21 s all waited at once. Three moves off slow machines stopped the job for 15 s. It sent 298 GB of ghosts and 162 GB of saves. The last 3 s are the wait for the result's two copies.

So the coordination must change first: a job should wait for fewer machines, with more work on each. That needs less memory for each cell. After that, the kernel and the band count again.

## After units, tighter plans, gathered ghosts and awake cores: 3acc6fbe
The question was whether those changes shorten the waits, and how many gradients an hour the units give. 0.5.0 ran first on the same 128 machines, and took 181 s. Each ran once, so part of the difference may be the hosts' mood.

**It took 129 s, and the limit is still about 11 s.** It computed 0.425 of the cells. The buckets are 0.8 s.

| phase | begins | half done | 90% done | last done | computing | sending | saving | core taken | waits for ghosts | waits for threads | waits for orders | not in the job |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| loading | 0.0 | 0.5 | 0.5 | 0.5 | 17% | 10% | 0% | 8% | 21% | 6% | 26% | 11% |
| forward | 1.4 | 56.1 | 56.1 | 56.1 | 20% | 8% | 2% | 7% | 49% | 13% | 1% | 1% |
| reverse | 56.1 | 128.1 | 128.1 | 128.1 | 35% | 8% | 2% | 9% | 31% | 13% | 1% | 1% |
| finishing | 128.1 | 128.8 | 128.8 | 129.5 | 4% | 6% | 67% | 9% | 0% | 3% | 10% | 0% |

There is still no tail. The machines that set the pace cost 43 s, where it was 93 s: 17.3 s for cores that their hosts took, 16.3 s for slower processors, 5.6 s for more work, and 3.4 s for the rest. One slow machine set the pace for 25 s before the job left it. For 23 s all waited at once.
The mean thread's kernel took 33.4 s, which is three times the limit by itself, and no less than before.

Six users then submitted that job at once. Two ran at a time, on 62 to 65 machines each, and all were done after 663 s: **one every 110.5 s, or 1.64 times 0.5.0's lone run,** for a target of 2.5. Of those 110.5 s the mean thread spent 42 in the kernel, and 13 packing and saving.
Five jobs took 167 to 187 s. The sixth had done only half after 6 minutes, so it gave up its turn, and ended after 620 s. We did not trace why it was slow. Jobs of one seed had one digest, alone or not.

## Eight users on 17 machines: d480eb97
Three groups of 17 machines each ran both builds, one after the other. The job is the stand-in, `bench larchmont --shape 512 512 256`. Each turn had two lone jobs, and then one job from each of eight users (`bench/many_users.py --seconds 1`). Each build's lone jobs had one digest, and so had its users' jobs of one seed.

| group, and which ran first | first job, s | second job, s | gradients an hour |
|---|---|---|---|
| A: the new build | 78.9 to 79.3 | 70.3 to 67.7 | 54.0 to 59.4 |
| B: 0.5.0 | 87.2 to 74.5 | 69.9 to 64.3 | 47.0 to 65.4 |
| C: the new build | 109.8 to 95.0 | 70.6 to 66.8 | 47.7 to 62.2 |
| times as fast, by the medians | 1.10 | 1.05 | **1.30** |
| the worst group | 0.99 | 1.04 | 1.10 |
| the target | 1.6 | 1.6 | 2.5 |

Each cell has 0.5.0's figure and then the new one. One wave of eight jobs on three units ends with machines that have too little to do, so a standing queue would do somewhat better.

### With a machine failing
The question was what the rarer saves cost after a fault. In each group, at 3acc6fbe, one machine lost its power in the reverse pass of a first job. The jobs were back at their step after 4.2, 9.9 and 3.4 s, for a target of 3. They had 64, 364 and 12 steps to do again.
They took 83.4, 92.1 and 77.7 s in all, and ended with the undisturbed digest.

## After the band's core, the ghost cache and cheaper failures: 6c45af3e
The questions need machines of uneven speed and more memory than one host has.

1. On 128 machines, where does the full run's time go now? How many such gradients an hour do two waves of users get, and does any still run again with a wider band?
2. On 65, half of the full run [was once slower than with 0.5.0](between-nodes.md#half-of-the-full-run-on-65). Is it so in three turns? And how long does a kill in reverse hold it up?

### The full run on 128
0.5.0 ran first, and took 187.0 s. Each build ran once, and left one slow machine early in its forward pass. These machines were slower than those of 3acc6fbe, so compare only with 0.5.0.

**It took 171.3 s, which is 1.09 times as fast as 0.5.0, and the limit is still about 11 s.** The streaming loop got 18.5 GB/s a core on these machines (8.1 on the worst, 25.7 on the best), or 9.5 TB/s in all. The 104 TB are the first section's count, which was not made again for today's kernel.
The job ran on 124 machines, and the buckets are 1.6 s.

| phase | begins | half done | 90% done | last done | computing | sending | saving | core taken | waits for ghosts | waits for threads | waits for orders | not in the job |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| loading | 0.0 | 1.3 | 1.3 | 1.3 | 10% | 4% | 0% | 6% | 14% | 21% | 38% | 7% |
| forward | 3.1 | 64.0 | 64.0 | 64.0 | 23% | 8% | 1% | 8% | 44% | 13% | 2% | 1% |
| reverse | 64.0 | 168.9 | 168.9 | 168.9 | 31% | 7% | 2% | 8% | 41% | 11% | 0% | 0% |
| finishing | 168.9 | 169.6 | 169.6 | 172.6 |  |  |  |  |  |  |  |  |

The passes have no tail. In the last 3 s nearly all machines wait while the result is written.

| why a machine was the slowest of its moment | seconds | with 0.5.0 |
|---|---|---|
| its cores were taken | 39.6 | 56.1 |
| a slower processor | 15.4 | 12.6 |
| more work | 8.5 | 8.6 |
| its disk | 2.4 | 3.1 |
| its network, or a stall | 0.7 | 0.4 |

For another 25 s all waited at once, and with 0.5.0 for 17. One machine set the pace for 53 s and cost 20, and the job never left it, though it did not use all machines. It later had the worst streaming rate, and two of the users' jobs left it.

**The work is unchanged.** The mean thread's kernel took 44.6 s for 0.5.0's 43.9, and the job took 2,671 billion cell-steps for 2,673. The forward band has grown from 0.416 to 0.425 of the cells, which uses up what [the core](band-core.md) saves on this slab.
Ghosts fell from 272 to 238 GB, and saves from 187 to 136. The gain of 16 s is as large as the difference in taken cores, so it may all be the hosts' mood.

### Four users on 128
Each submitted one full run at once, with seeds 1 to 4. Two ran at a time, and all were done after 674 s: **one every 168.4 s, or 1.11 times 0.5.0's lone rate,** for a target of 2.5.

| seed | seconds | machines | billions of cell-steps | moves off a slow machine | ran again with a wider band |
|---|---|---|---|---|---|
| 1 | 193.9 | 64 | 2,662 | 0 | no |
| 2 | 251.9 | 63 | 2,619 | 3 | no |
| 3 | 669.9, with 146 in line after it gave up its turn | 61, then 65 | 5,902 | 2 | **yes** |
| 4 | 292.3 | 61 | 2,699 | 1 | no |

Seed 1 had the lone run's digest. The other seeds ran once, so their digests had nothing to be compared with.

**Seed 3 still runs twice.** We had guessed that measuring the leak at the band's edges would spare it that. It fails its bound after a whole gradient, and neither the result nor the log says which term failed. At the other three's mean, two units would give one gradient every 123 s, or 1.5 times.

### Half of the full run on 65
These were other machines, some or all without AVX-512. Each row is a first job on 64 of them, in the order in which they ran. The parts are the mean thread's seconds.

| build | seconds | kernel | waiting for neighbours | delay by taken cores; slower processors; more work | all waited at once |
|---|---|---|---|---|---|
| 0.5.0 | 132.3 | 56.7 | 31.4 | 18; 8; 9 | 11 |
| 6c45af3e | 146.5 | 56.8 | 42.6 | 8; 11; 15 | 22 |
| 6c45af3e, with a node killed | 136.9 | 56.8 | 31.6 | 6; 9; 12 | 19 |
| 6c45af3e | 141.4 | 56.0 | 39.8 | 15; 10; 9 | 20 |
| 0.5.0, with a move | 148.5 | 56.0 | 43.6 | 28; 8; 9 | 13 |
| 0.5.0 | 139.8 | 56.0 | 38.6 | 18; 7; 13 | 15 |
| 6c45af3e | 137.1 | 56.7 | 34.9 | 7; 12; 11 | 19 |

**By the medians of the turns without a kill it is 0.99 times as fast, for a target of 1.6.** The worst neighbouring pair gives 0.90. Each build had one digest in all its runs, no job ran its band again, and no link was taken to be cut.

One thing differs in every turn, and on 128 too: **all machines wait at once for about 7 s longer than with 0.5.0,** and ghosts are longer in transit (3.0 to 3.8 s of the mean thread, for 2.2 to 2.7). Gathering a round's ghosts may be the cause. We did not try it without.

The killed node's process ended half way through the reverse pass. The job had 56 steps to do again, and **was back at its step after 6.0 s,** for a target of 3. That run was still the new build's quickest, so the machines' mood counts for more than a kill.

## A thousand machines of one core: fb30c3d3
999 shared virtual machines of one core and 4 GiB ran the full run with default settings, and one more was the client. Each build ran once, 0.5.0 first. [The users' jobs and a kill](thousand-machines.md#the-answers-for-060) are on another page.

**It took 302.1 s, for 341.6 with 0.5.0, and the limit is about 4 s.** That is the first section's 104 TB, at the 26 GB/s that a streaming loop got on a typical machine (6 on the worst, 57 on the best). The job has 512 blocks, so it used only 512 machines, which would need 8 s.
The buckets are 12.8 s, so a shorter tail would not show.

| phase | begins | half done | 90% done | last done | computing | sending | saving | core taken | waits for ghosts | waits for threads | waits for orders | not in the job |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| loading | 0.0 | 0.6 | 0.6 | 0.6 |  |  |  |  |  |  |  |  |
| forward | 2.1 | 110.0 | 110.0 | 110.0 | 15% | 7% | 1% | 4% | 64% | 0% | 3% | 5% |
| reverse | 110.0 | 302.0 | 302.0 | 302.0 | 15% | 7% | 2% | 5% | 72% | 0% | 0% | 0% |
| finishing | 302.0 | 302.6 | 302.6 | 302.6 |  |  |  |  |  |  |  |  |

| why a machine was the slowest of its moment | seconds | with 0.5.0 |
|---|---|---|
| more work | 71.0 | 70.2 |
| its core was taken, by its host or its tunnel | 48.9 | 42.4 |
| a slower processor | 35.9 | 92.7 |
| its network or its disk | 5.6 | 6.2 |
| all waited at once | 48.9 | 36.7 |

**The machines wait for over two thirds of the time, and first for whichever block is wholly awake.** A machine with one block has nothing to balance that with: the mean machine is busy for a third of the time, and the busiest for 70 to 95%. More blocks would let the search balance them, but a job's bits depend on its blocks, so the cluster can't choose them.
The job moved three times, for 14 s in all, and 0.5.0's four times, for 43 s. One machine cost 0.5.0 83 s, which is more than the whole gain. The mean kernel took 40.9 s for 37.4. Ghosts were 457 GB for 404, and saves 268 for 465.

## 17 machines, with the release's code: 45125f6e
The question was what the release gives beside 0.5.0. Three groups of 17 machines each ran both builds: a lone first job of the stand-in, and then one job from each user. The new build had eight users, and 0.5.0 four, since it runs two jobs at a time. The machines were much slower than at d480eb97.

| group, and which ran first | lone job, s | gradients an hour | back after a kill, s |
|---|---|---|---|
| A: the new build | 131.3 to 109.9 | 36.6 to 41.7 | 7.4 |
| B: 0.5.0 | 138.3 to 122.7 | 28.5 to 40.0 | 15.0 |
| C: the new build | 121.8 to 118.4 | 34.8 to 39.2 | 12.8 |
| times as fast, by the medians | 1.11 | **1.15** | |
| the worst group | 1.03 | 1.13 | |
| the target | 1.6 | 2.5 | 3 |

Each cell has 0.5.0's figure and then the new one. Each build had one digest for each seed, and every lone job moved once or twice. Only the new build's users had a node killed, in the reverse pass of a job on six machines, and it returned 15 s later.
Of the 86 to 92 s between two gradients, the mean thread was in the kernel for 42, and had other work for 10. Three jobs ran at a time, so the third round of a wave of eight leaves machines underused.

The gain is below the 1.30 of d480eb97. The kill, the other number of users and the machines all differ, so we can't say which lowered it. Gradients from Python were not timed again.

A lone stand-in on four machines, with the first build that had tapered segments, recomputed once and took 293 s. Its kernel's time suggests that the plan was lean.

## One host of 32 cores
A model timed these against 0.5.0 on idle Zen 3 guests, in turns. Every target is missed.

### At e83b2499, and the fit at db358cfd
| seconds | then | 0.5.0 | times as fast | target |
|---|---|---|---|---|
| ventricles | 29.1, 29.0, 27.7 | 38.4, 36.8, 35.9 | 1.27 | 3 |
| near a fit | 31.1, 31.6, 30.1 | 131.5, 126.0, 125.7 | 4.05 | 9 |
| slab | 59.4, 58.0, 57.5 | 58.1, 59.9, 57.0 | 1.00 | 1.6 |
| the slab's fit | 58.2, 55.4, 55.7 | 61.1, 60.1, 57.9 | 1.08 | 2.2 |

A second benchmark of the ventricles, at db358cfd, gave 29.5, 30.2 and 26.8 s against 38.5, 36.2 and 35.1.
With the heap alone they had gained 1.45, on another guest, so the lean kernel has probably cost a part of that. Neither benchmark has the later tuning of the reverse pass (a9b6884e).

| the mean thread's seconds | kernel | packing | polling | idle |
|---|---|---|---|---|
| ventricles, 0.5.0 | 18.2 | 1.8 | 7.5 | 8.5 |
| ventricles, then | 18.6 | 1.3 | 6.8 | 1.3 |
| slab, 0.5.0 | 41.8 | 3.6 | 5.7 | 5.6 |
| slab, then | 46.7 | 3.5 | 5.4 | 1.1 |

### At 60d35368
The gains are 1.67, 5.76, 1.16 and 1.41. [The fits' runs](fit-speed.md#whole-fits-in-turns) are apart. The guest grew faster by a tenth during these runs, for both builds. The parts are the mean thread's seconds, as medians.

| | seconds | cell-steps | kernel | packing | polling | idle |
|---|---|---|---|---|---|---|
| ventricles, 0.5.0 | 36.94, 36.34, 34.22 | 2.21e10 | 18.3 | 1.8 | 7.4 | 7.2 |
| ventricles, now | 23.62, 21.82, 20.65 | 1.89e10 | 14.2 | 1.5 | 4.8 | 0.5 |
| near a fit, 0.5.0, with a dense rerun | 131.61, 128.00, 117.80 | 1.33e11 | 83.8 | 11.8 | 15.8 | 15.5 |
| near a fit, now, with no rerun | 24.40, 22.21, 21.89 | 2.14e10 | 14.9 | 1.6 | 4.6 | 0.3 |
| slab, 0.5.0 | 61.72, 55.43, 53.06 | 8.86e10 | 39.9 | 3.4 | 6.0 | 5.0 |
| slab, now | 53.91, 47.76, 47.54 | 8.83e10 | 37.9 | 3.1 | 4.8 | 0.8 |

On another guest the ventricles took 24.10, 24.33 and 24.30 s. One run near a fit took 33.9 s there, while the host stole time.
The kernel's part alone is over what the targets allow: 14.2 s for 12.1, 14.9 for 14.2, and 37.9 for 34.6.

The builds' gradients differ by 9e-15 for the ventricles and 2e-14 for the slab. **Near a fit they differ by 1.0e-12 and 1.6e-12,** for the two fields, which is over the tolerance of `bench/versus_build.py`. At e83b2499 it was 5.5e-13 and 9.0e-13.
The sleeping tiles are not the cause: this build's dense run (99 s) is within 2.8e-15 of its default run. So it lies between the two builds' dense gradients, probably in rounding. Which is nearer to the exact gradient was not measured.

### The ventricles, before and after the fix of stalled fronts
[The fix](bugs/band-stalls.md) makes masked tissue compute more far from a fit, so the ventricles were timed again. Each row ran on its own guest.

| commit | roofline | seconds | 0.5.0's seconds | times as fast | worst pair |
|---|---|---|---|---|---|
| d30c091e, before | 6.5 | 23.1, 20.6, 20.8 | 35.2, 32.4, 33.5 | 1.62 | 1.52 |
| 9cd15029, after | 6.7 | 23.10, 23.17, 21.75 | 36.28, 35.33, 34.22 | 1.53 | 1.53 |

The job now has 1.95e10 cell-steps, which is 3% more than at 60d35368. The gain fell by 6%, but the fix was not timed alone, and 0.5.0 was also 5% slower on the second guest. There each build gave one digest, and their results agree to 9e-15.

### Slow inputs, in 0.3.0
A gradient on 256 x 256 x 2 cells took 2.6 to 4.3 times as long as on 2 x 256 x 256, and with four layers 2.0 times. An acoustic gradient on 48 x 48 x 48 cells took 11.0 s with 2,304 receivers between cells, and 0.86 s with them on cells.

## What stands in the way
- **The kernel alone is four times the limit, and no faster than 0.5.0's.** A lone full run has the mean thread in it for 45 of 171 s, at 8.3 ns for each cell-step of any pass. We had guessed that the units would give 1.5 and a lean kernel the rest, but [the lean kernel is no faster](lean-kernel.md).
- **So the users' target is out of reach even with no wait.** Of the 168 s between two of their gradients, the mean thread is in the kernel for 62, and has other work for 18. That would be 2.3 times 0.5.0's rate. On 17 machines, at d480eb97, the same count gave 2.0.
- **A seed that runs its band twice** costs 2.2 times the cell-steps. Seed 3 [no longer did](thousand-machines.md#eight-users) at fb30c3d3.
- **On one host, the kernel is two thirds to four fifths of the time,** and about a tenth slower for each cell-step than 0.5.0's. Polling is most of the rest.
- **The slab computes 0.36 to 0.43 of its cells.** The limit above takes that as given. Fewer cell-steps would lower both.
- **A unit's jobs are uneven.** In one wave they took 137, 157 and 198 s. The slowest was probably the one on five machines, which recomputes more. Jobs were also restarted four to nine times in a wave, to shrink, grow or give up a turn.
- **A lone job waits for over half of its time:** 71 of 171 s for ghosts, mostly those of whichever machine is slowest at the moment, and 20 s for its own threads. Two units waste less, and the planner still can't fit three on 128 machines.
