# The whole fit on real machines

## The questions

One host can't show what a fit waits for when its machines are small, uneven and a network apart. So:

1. Where does the default planted fit's time go at an eighth of the full size, on 7 machines, after the fixes since 0.6.0?
2. After the changes for speed, how long do that fit and the full-size one take, and where does the time go then?
3. At full size, does the fit still dig false scars (fullsize-1), outgrow its plan (fullsize-2), or save too rarely (fullsize-3)?

**At full size the default fit no longer ends after its coarse passes.** Four patches, the worst beside a pacing site, stay unexplained, so it goes on to exact gradients. We stopped it there, and never saw its own end. The aim was 650 s.

## The method
The job is that of `bench/planted_slab.py`, on shared virtual machines of 4 cores and 16 GiB, with a client of 8 cores. Times run from the command to the folder. The phases are from `status`, read every second.
At full size the folder lay in memory with swap, as it did for 0.6.0. The clusters took about 290 core-hours, with those of [the coarse gradient](coarse-on-a-cluster.md). All figures are a model's.

## An eighth, on 7 machines
Three groups of machines ran side by side, and each ran 0.6.0 first. 2b1f9e3f has the fixes but no work on speed, and ran once on other machines.

| build | seconds | coarse evaluations | the field's error | remarks |
|---|---|---|---|---|
| 0.6.0 | over 880, three times | | | It had three passes after 374, 407 and 391 s, went on to exact gradients, and was cut off |
| 2b1f9e3f | 460 | 93 | 1.5% | |
| c74ef37a, without c250aee9 | 322, 326, 314 | 82 | **1.70%** | Every descent ended when its anchor was spent |
| the same, with 0.6.0's descents | 351 | 95 | 1.51% | This row and the next two have c250aee9 |
| the same, with the early end but 0.6.0's coarse step and wait | 350 | 90 | 1.59% | |
| **60f79713: only the first descent ends early** | 349, 356, 395 | 99 | 1.51% | The last was moved off a slow link |

[The early end](coarse-steps.md) had passed the small cases of the yardstick, but here it cost an eighth of the field's truth, where a twentieth was allowed. So we gave back 30 s. The yardstick was not run again with that rule.
That leaves over 2.2 to 2.5 times 0.6.0's speed, but most of it is because the fix of fullsize-1 spares this job its exact gradients. The work on speed gained 1.3 times.

| seconds | client | four runs | coarse search | stimuli | probes | checks |
|---|---|---|---|---|---|---|
| 2b1f9e3f | 38 | 171 | 193 | 4 | 18 | 31 |
| 60f79713, the run of 356 s | 23 | 140 | 156 | 4 | 14 | 14 |

With a power cut in the first run, the coarse search, the probes and the checks, the fit took 405 s and had the calm digest.

## The full size, on 49 machines
The first try [repeated a run densely](bugs/fullsize-5.md). The second, with the early ends, had three passes after 526 s and went on to exact gradients. The third was of 60f79713, with one line of logging.

| stage | seconds | in 0.6.0 |
|---|---|---|
| check and upload | 34 | 38 |
| three runs in the narrow band | 44, 41, 51 | 80 to 120 each |
| 98 coarse gradients | 333 | 845 for 125 |
| the run of the third pass, with a move | 121 | |
| *an exact gradient, which began before the stop: forward with a move, and reverse* | *94, 187* | *90, 540, in an exact fit* |
| *the stopped fit's own last run* | *102* | |
| trial of the stimuli | 10 | 20 |
| probes and rating | 33 | 46 |
| checks | 24 | 84, with a fault |
| client | 79 | 280 |
| all, with loading | 1,160 | 1,946 |

Without the two rows in italics it would have taken about 780 s. **That is a sum, and no run did it.**

| phase | half done | 90% done | last done | computing | sending | saving | core taken | waits for ghosts | waits for threads | waits for orders |
|---|---|---|---|---|---|---|---|---|---|---|
| loading | 10.3 | 10.3 | 10.3 | 3% | 6% | 31% | 4% | 0% | 10% | 41% |
| forward | 402.6 | 402.6 | 402.6 | 34% | 11% | 3% | 10% | 27% | 14% | 1% |
| coarse | 384.0 | 384.0 | 384.0 | 14% | 4% | 2% | 3% | 27% | 45% | 4% |
| reverse | 187.3 | 187.3 | 187.3 | 41% | 9% | 3% | 12% | 25% | 9% | 0% |
| between passes | 59.4 | 59.4 | 59.4 | 36% | 3% | 4% | 5% | 12% | 7% | 31% |

That is `bench/tails.py`, with each phase's stretches summed. Its buckets are 6.4 s wide, and no tail shows in them, since blocks run in lockstep. The slowest machine instead delays every round: by 112 s in all for a slow processor, 66 for a core that was taken, 36 for more work, 13 for the network and 12 for a disk. All machines waited at once for 193 s.

**The limit.** The job made 5.8e12 cell-steps. At [22 to 61 bytes each, and 18 GB/s for a core](where-the-time-goes.md), 196 cores need 36 to 100 s. The mean thread was in today's kernel for about 260 s of the job's 1,042.

### The exact gradient
It kept its plan, and took 281 s with one move, for an aim of 250 and 629 before. It was the fit's fifth evaluation, and not the first of a fit with `coarse = false`, which we did not run. Its 25 gaps between saves in reverse were 3.4 to 8.6 s.
In the second try the reverse pass was slower, with a machine at 35% of its speed. Four of 22 calm gaps were then over 10 s, up to 13. A move cost 24 s and a power cut 17 s, for an aim of 15.

### The field
It is 1.7% off, for 2.3% in 0.6.0, and no false scar is trusted in every eighth plane, which is all that we scored. But 277 cells there, round three of the 24 sites, are trusted at over 1.5 times the truth: [fullsize-6](bugs/fullsize-6.md).
On three planes the predicted map is 0.226 ms from the recording, and the fitted map 0.201, with a noise of 0.2. So the predicted one is still the worse on a full map.

## One server
`ventricles-fit` of `bench/versus_build.py` ran in turns on 32 quiet cores. The script failed after each fit, so these are its whole times, which include writing the job. The new build is 6874b440 but for its last merge, and still has the early ends.

| | seconds |
|---|---|
| 0.6.0 | 218.5 (which also made the inputs), 203.7, 195.3 |
| new | 93.8, 86.1, 86.3 |

That is 2.3 times, for an aim of 3.

## What stands in the way
- **The sites at full size.** Until the passes explain those patches, each further iteration costs about five minutes.
- **The coarse search waits for three quarters of its time.** A gradient takes 3.4 s, and [gathering it gains nothing](coarse-on-a-cluster.md). A coarser grid [is less true](coarse-steps.md#a-stride-of-3).
- **The runs on the job's grid compute for a third of theirs,** and [the result's run has three times the cells](fine-runs.md#what-stands-in-the-way) of the others.
