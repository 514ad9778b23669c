# The Larchmont run against its budget

One machine of 128, with 4 cores, 16 GiB, 8 GiB of disk and four blocks. The budget is for the target of 90 s. We drew it up from the
figures that preceded the design and from the engine's footprints. The measured column is the mean machine in the second of three runs
(287 s, commit 1e93fe2), except where it says otherwise.

| resource | budget | measured |
|---|---|---|
| kernel: 16.8e9 cell-steps of a gradient | 14 ns each, 59 s | 25.5 ns, 107 s |
| packing, the ledger, coding | 2 ns, 8 s | 4.4 ns, 18 s |
| network, encryption and disk, as CPU | 15 s | about 21% of the cores in a sample of 10 s, so about 60 s |
| saves, as compute threads' time | 1 s | 0.7 s |
| waiting | 7 s | about 100 s |
| ghosts sent | 8 GB, a third of the raw size | 7.9 GB |
| saves sent | 9 saves of 150 MB | 5.5 GB, in about 35 saves |
| link | 105 MB/s | 47 MB/s |
| memory | 12.5 GiB | 9.5 to 9.8 GiB reserved |
| a step saved | every 10 s | every 6.5 or 13 s in reverse; 7 to 9 s forward |

## Why 90 s was missed by a factor of three
1. **The kernel is bound by memory, and these machines have little of it to give.** It takes 12 ns on a quiet one, and 25 on the mean
   machine of a run. That alone is over the target.
2. **The slowest machine sets the pace.** In a sample of 10 s the threads of the median machine computed for 39% of the time, and those
   of the slowest for 65%, with 92% of its cores busy. Only 7 of 128 machines were over 80% busy, so a few spares to swap in would
   gain perhaps a fifth. The job has one block for each core, so there is nothing to share out ([overlap.md](overlap.md)).
3. **The network costs CPU.** A longer run also saves more often, which the budget for 90 s did not need.

Our first estimate, from the bare kernel on our own machine, was 12 ns a cell-step. We did not run on these machines until the engine
worked, and tuned the tiles for the wrong cache until then.

## The save interval
A reverse save took about 5 s to reach two disks and be recorded, and folds came every 6.5 s. The driver orders no save until the last
is complete, so it often missed the next fold. Ordering it anyway would meet the 10 s, and would keep the disks and links busy all the
time. A run with no saves (the first gradient of `verify`) took about 268 s, so saves already cost about 8%.

## The killed machine
The node was killed at step 980 of the reverse pass, and the job went on from step 1,152, on the spare. Half a minute later the leader
moved it again, because the spare seemed to run at 15% of the median. We took that to be its first touch of 10 GB, and speeds are no longer
judged until a job is back where it was. That may not be the whole cause: the same machine, which also led the cluster and its etcd, was
measured at 18% when it came into the fit. The first move redid 11.7% of a run's cell-steps,
and the second 5.3%.

## A slow save nearly stopped the fit
In the fit's first evaluation some saves took 20 to 25 s; we did not find out why. The driver gave a save up after 15 s and ordered the
next, and blocks waited there for the first to be written. That lowered the measured rate, so that folds seemed too far apart, and the
saves that followed were of 98 MB a block in place of 36. The job gained 92 steps in 140 s. No test had a slow disk at this size. The
driver now orders no save while any node is writing one. All 129 nodes were restarted with that change, and the fit went on from its
saved step at 19 steps a second.

It did not keep that pace. Its second evaluation took 695 s, and in all the leader moved it at least eight times for speed, mostly for
a machine at 31 to 44% of the median. With 128 machines whose speeds drift, some machine is nearly always that slow for a while, and
the one spare was slow too. The mover's rule, that a move must gain twice its estimated cost, assumes that the slowness lasts. Rarer
saves made each move dearer: one lost 2,900 forward steps. This is unsolved, and is the first thing to mend for long jobs.

## What to try next
- Less memory traffic in reverse: the accumulators are about a quarter of the lines that a round moves.
- A few percent of spare machines, swapped for the slowest at a save.
- Threads that share a block, so that a slow machine can give up part of one.
