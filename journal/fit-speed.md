# Where a large fit's time goes, and what was won

**The aim** was fits 2.2 times as fast as 0.5.0's on 32 threads. **It is missed.** A model measured all this on idle Zen 3 guests with two threads to a core. The jobs are `slab-fit`, `ventricles-fit` and `coarser-ventricles-fit` of `bench/versus_build.py`. Each figure is one run unless it says otherwise, and guests differ by a tenth.

## The profile
A clock round each of the driver's stages gave these seconds at the start. The driver took 0.1 s between stages, so neither it nor the saves hold a fit up.

| | slab | ventricles at 0.25 mm | at 0.5 mm |
|---|---|---|---|
| six forward runs on the job's grid | 29.6 | 36.2 | 3.7 |
| screening | 2.2 | 2.2 | 0.5 |
| the coarse searches | 13.1 | 170.7 | 32.8 |
| the coarse probes of the trust | 1.6 | 18.6 | 4.4 |
| the checks of rims and walls | 11.5 | 4.4 | 0.6 |
| all | 61.3 | 236.3 | 43.0 |

One of the slab's runs makes its recording. In all three jobs, one run only asks whether a halved stimulus still fires.

## What each change gains
| change | its part before | after |
|---|---|---|
| **A blur stores no links, and takes a round's sweeps in one pass.** With slopes taken by runs of cells, it is the slab's check of the walls | 9.7 s | 2.1 s |
| **A halved stimulus runs only until most cells around it are decided,** if that is within a third of the beat | about 4 s | 0.9 s |
| **The coarse tape may take half of a node's budget,** and not half of the fine tape, so nothing is recomputed. A coarse gradient of the ventricles at 0.25 mm | 2.39 s | 2.08 s |
| the same of the slab, with 16 coarse blocks and no saves of coarse steps | 0.255 s | 0.234 s |
| **A thread polls for 1 ms after a task,** on a node of 8 threads or more. It had polled only after sharing a block, so each round of a small block began with a wake-up. A coarse gradient of the slab, on a trial build of the pool | 0.272 s | 0.178 s |
| the same of the ventricles at 0.5 mm, whose passes took 0.47 s either way | 0.485 s | 0.556 s |

The blur moved about 100 bytes a cell in each sweep, and now moves about 8, for a quarter more cells. Its 444 sweeps of the slab are about 0.3 s of arithmetic, and the rest is parities, copies and tables. Its weights stay in single precision: in double, the loss of a stored fit moved by over 1e-9.
The longer tape costs memory that the job was given and had left idle. That was not measured.

## Whole fits, in turns
Three builds took turns on one guest: 0.5.0, 60d35368, and that commit without the polling after a task, which eaf77ea2 added. Time ran out for 0.5.0's third fit of the ventricles, and their fit at 0.25 mm was not timed.

| seconds | 0.5.0 | no polling | 60d35368 | against 0.5.0 | the polling's gain, and in the worst pair |
|---|---|---|---|---|---|
| `slab-fit` | 60.89, 59.66, 60.36 | 47.29, 44.86, 47.09 | 42.66, 41.58, 45.10 | 1.41 | 1.10, 1.04 |
| `coarser-ventricles-fit` | 63.24, 62.77 | 38.65, 35.88, 36.60 | 35.25, 35.70, 34.41 | 1.79 | 1.04, 1.00 |
| `ventricles`, a gradient | | 24.30, 24.40, 25.54 | 24.10, 24.33, 24.30 | | 1.00, 1.00 |
| `small`, a gradient | | 0.695, 0.694, 0.647 | 0.639, 0.638, 0.650 | | 1.09, 1.00 |

**The polling stays.** It changes no digest and slows no median, but only the slab's gain is larger than the spread of the runs. It adds about 0.7 s of polling to the mean thread in the slab's fit, and 2.5 s in the ventricles'. Its cost to other programs on a shared machine was not measured.

| the mean thread's seconds | cell-steps | kernel | packing | polling | idle | last loss |
|---|---|---|---|---|---|---|
| slab, 0.5.0 | 5.28e10 | 17.9 | 2.0 | 7.9 | 25.6 | 0.02032603 |
| slab, no polling | 4.91e10 | 15.9 | 1.8 | 5.4 | 19.1 | 0.02032604 |
| slab, 60d35368 | 4.91e10 | 16.5 | 1.9 | 6.1 | 13.7 | 0.02032604 |
| ventricles, 0.5.0 | 8.19e9 | 7.8 | 1.1 | 4.4 | 44.9 | 0.046474 |
| ventricles, no polling | 7.67e9 | 5.7 | 1.0 | 3.8 | 23.2 | 0.046396 |
| ventricles, 60d35368 | 7.67e9 | 6.0 | 1.0 | 6.3 | 19.4 | 0.046396 |

The fitted fields were not compared with 0.5.0's: the comparison stopped at an output whose NaNs lie in other cells, and did not say which output.

## What lost
These are seconds for a coarse gradient, with the optimiser's step.

| | ventricles at 0.25 mm | at 0.5 mm | slab |
|---|---|---|---|
| at most 16 blocks, 24 cells wide, as before | 2.66 | 0.58 | 0.24 |
| as many blocks as the job has | 2.44 | 0.73 | |
| those, 16 cells wide, with rounds of 2 steps | | 0.89 | 0.26 |
| those, with rounds of 4 | | 0.67 | 0.26 |
| as many blocks, and no saves of coarse steps | 2.39 | 0.82 | |
| as many blocks, and a tile freezes after 5 ms, not 16 | | 0.70 | |
| that, and a floor 100 times as high, beside 2.08 with the long tape | 1.97 | | 0.25 |

**A wrong guess:** we took the coarse grid to be short of blocks. But its time rose with the number of rounds and of neighbours. A gradient at 0.25 mm is about 13 s of one Zen 4 thread, so its floor on these guests is about 0.7 s.

## What is left
- The slab's five remaining runs take 24 s, of the 27 that the aim allows. They are the kernel's own pace.
- With that polling, 16 coarse blocks with rounds of 4 steps took the slab's coarse gradient on to 0.135 s, and as many blocks as the job has took the ventricles' at 0.5 mm to 0.459. They have up to twice the ghosts, and were not timed on few threads or on a cluster, so the rule stays.
- A coarse run goes on after the last recorded time, which is a third of the ventricles' steps, and those are the busiest.
- The probes of the trust share one forward run, and each repeats it.
- Fits to signals and durations were not timed.
