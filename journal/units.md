# A large job gets few machines of its own, and gives them up at a save

## The problem
Four users' gradients of 512 x 512 x 256 ran [in pairs](jobs-in-pairs.md) on 17 machines, and gave one every 85 s. One user alone got one every 71 to 82 s.
A job goes at the pace of whichever machine is starved at that moment. On real machines 130 worked for a quarter of the time, 16 for half, and 8 for up to three quarters. Both jobs of a pair waited for every slow machine.

The scheduler had also grown four ways to share memory: pairs, squeezing a long job, giving that memory back, and passing a job that waits for it. Each fix of [crowd-5](bugs/crowd-5.md) had added a rule, and none had ended it.

## The design
There is one way to take something from a running job: its epoch ends at a save.

| part | rule | it replaces |
|---|---|---|
| the unit | the fewest machines on which the planner of checkpoints recomputes once, and has a plan after one loss | pairs |
| the allotment | every running job is due its unit. The user who holds least then gets their next job's unit, or one more machine | fair shares of threads, and filling gaps |
| resizing | a job with more than its due starts again on its due, if a waiting job lacks those machines | squeezing |
| turns | a job stops and joins the line: for a far shorter one, after 5 minutes, or if it computes nothing | squeezing, and giving memory back |
| passing | any job that saves may pass the first in line, since it can be stopped once that would let the first start | a bound on passing, by halving work |

Jobs still share a machine where that is harmless or can't be helped: two jobs of one machine each, or a cluster that is too small for both units.

## What was measured
**No throughput was measured for this entry.** The gain is that of few machines, which only real ones show. Pretended jobs show the order of events.

| in the simulator | [before](sharing.md), on a longer day | now |
|---|---|---|
| a lab's day: cores busy while work waits, % | 95 | 94 |
| the same, if jobs on several machines wait a third of the time | 95 | **82** |
| 99% of light users' small jobs start within, s | 0.008 | 0.008 |
| 40 users on 17 machines with units of 5 | | three jobs at a time; under 1% of the machines' time idle; no job after the third restarts |
| 40 users on 1,000 machines, with a death every 10 s | | eight jobs at a time; at most 5 live machines idle at any look |

The second row is the price of having no job fill another's waits. Filling did raise that figure, but on real machines it never raised the gradients an hour.

Six users' gradients of 128³ cells ran on nine node processes of 900 MiB, while five nodes were killed in 200 s. Jobs took 4 and 5 nodes, no node ever had two, each death restarted one job, and all digests agreed.

The unit is counted with the blocks dealt in turn, and the real deal is compact. For the job above on machines of 12.5 GiB, the two differed by up to 0.6 recomputations either way, and by under 0.25 at the unit itself.

With the leaner memory that came at the same time, that job recomputes once on six such machines. So 17 would hold two units, and the rule for one more applies: in the simulator, eight users' jobs ran on 6, 6 and 5 machines, the last with 1.15 to 1.25 recomputations. That held for 5.5 to 7.3 GB of free disk.

## What failed
- **Sharing wherever the memory allowed it.** A dense job on six machines left a quarter of their memory, and a second then recomputed under twice there. So all 40 users shared after all. The rule now asks what kind of jobs they are.
- **Two orders of turns.** The allotment and the line broke ties differently. The first in line then kept memory free for itself, while the allotment kept the threads for another job, and an empty cluster started neither. A job now makes room only if no other is due the machines.
- **Small jobs stopped any large one.** A stream of jobs that were small only by their estimate stopped each other as they outgrew it, and one that needed all memory never ended. A small job now stops only one that is large by its estimate, and a job that has waited keeps its turn for as long.
- **A turn of 20 s after each short job.** A fit beside a sweep then ran for a third of the time. With a turn as long as its wait, it has half.
- **A due that followed the running jobs.** Beside a sweep, a long job's due rose by one machine whenever a job ended, which was never worth a move. It stayed on 5 of its 8. It now keeps machines free towards its user's whole share.
- **Rounding a due to the nearest machine.** A job with 8 threads and a due of 7 was restarted on 8, again and again. Dues round down, and a resize that was in vain raises the job's unit.
- **Waiting for more than a unit.** A fit that had outgrown its band recomputed more on its unit than on the whole cluster. So after giving up its turn it refused an idle machine, and `sharing/squeezed_fits_stand_still` failed again. A job now always takes a whole unit. The unit itself still ignores that the band was outgrown.
- **Planning every waiting user's job on shared nodes in every pass** made the lab's day five times as slow to simulate. Only a job that has a possible partner is planned so.

Two more faults were found by a model that had not written this. It ran five users' gradients on seven node processes of 320 MiB, while nodes were killed, paused and emptied. All 14 digests were right, but the leader's log showed these:

- **Memory that was freed for a small job went to large ones.** They stood before it in the line, so each took the machines and was stopped in its turn. One small job was given 10 turns before it started. Such a job now goes first in the line.
- **A job was restarted for a free machine that it could not use.** It began five epochs in 3 s, while a small job held that machine's memory. Lowering the unit after a vain resize did not help, since a due is never under the unit's least. With a machine that is too small for good, the simulator gave 120 restarts in two minutes. The leader now makes the plan before it stops the job, and the same test has no restart.

## Slow machines
Eight of 12 runs on 8 and 17 real machines had moved once. The two whose cause was read did so for a node at 57 to 65% of its speed, and the runs were too noisy to show a gain or a loss. On a unit there is seldom a spare, so such a move only crowds the other nodes' memory.
A move for a node above 55% is now priced at 8 s or more, so a spell must last about half a minute. Its gain was not measured.

We also tried to find a job's only node at half speed (remnants-10), by nine trials in place of three and a limit of 62%. It failed, and was taken back. On a core that was half taken, trials gave 0.49 to 1.71 of the other nodes' pace, probably since one is short enough to fall within a slice of the system's scheduler. The node's own share of its core would show it, but would also blame every busy node of an overloaded host.

## Not built
- **Every unit by throughput.** If a job's waste grows as the 0.4th power of its machines, four machines with 1.9 recomputations tie with eight that recompute once. That is too close to call without real runs. The rule is used only where one or two units would run, and with the power 0.3: otherwise a unit of 9 would have 17 machines run one job at a time.
- **Stopping a fit between evaluations.** A job that gives up its turn keeps its checkpoints on the disks, so such saves are limited to a quarter of the room. Beyond that, the first in line waits for a job's end.
