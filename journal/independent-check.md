# An independent check of the promises

The simulator and the crash tests were written with the engine in view, so they can share its blind spots. `tests/audit/` was written
from the requirements, `docs/` and the program's output, without reading `src/`. `tests/audit/check.py` has its checks.

The load only records, and the checker judges afterwards. So a corrected check can be held against old records, which happened twice.

## Runs on real machines

One-core virtual machines, with the load on another. Each user kept up to six jobs open.

| | first | second | third |
|---|---|---|---|
| commit | 05bd656 | a6b9d69 | 6a5a164 |
| machines, users | 8, 4 | 32, 6 | 32, 6 |
| seconds of load; with faults | 400; 240 | 340; 310 | 330; 310 |
| jobs: done, cancelled, refused | 149, 12, 10 | 79, 4, 4 | 158, 11, 9 |
| recorded calls | 10,343 | 3,571 | 9,432 |
| downloads, all with the undisturbed bits | 298 | 158 | 316 |
| recoveries in finished jobs | 70 | 41 | 145 |
| largest distance from the reference | 2.3e-15 | 2.3e-15 | 2.3e-15 |
| violations | 1 and 2 below | 3 | none |

The refused jobs were meant to be: they overflow, or can't fit.

| fault | first | second and third, each |
|---|---|---|
| a node killed | 4 | 3 |
| a machine's power cut; back with its own, an old, an empty disk | 2, 1, 3 | 1, 2, 3 |
| all machines' power cut, once with a keeper's disk rolled back | | 2 |
| a node paused for 3 to 14 s | | 4 |
| a cut for 8 to 12 s: two-way, one-way | 3, 7 | 1, 2 |
| lost packets: 3% everywhere, 30% at one node | | 2 |

A replaced machine was the same machine with its data folder removed. Five local nodes also ran 25 s of load with one seed and 90 s
with two more, and showed only the first violation.

A fourth run, at c8c5fcb, had 32 machines, 6 users, 350 s of load, and 17 faults of the same kinds. In it a keeper's machine was also
really replaced by a fresh one. Of 243 jobs 220 were done, 16 cancelled and 7 refused. All 440 downloads had the undisturbed bits,
after 130 recoveries, and there was no violation.

## Violations

1. **A job that could never fit was confirmed.** With `memory_per_node = 1000`, `submit` exited 0 and the job was refused later, where
   the manual promised exit code 2. Fixed in a02cb6a.
2. **A 12 s cut threw away saved steps.** With three of eight machines cut off, a job saved at step 2,376 of 3,000 went back to step 0,
   5 s before the cut healed. That redid 1.05e9 cell-steps. Two fits repeated an evaluation, twice each. The bits were right, and local
   runs with one faulty node at a time had not shown it. Since ade5276 a job waits for a saved step's holders.
3. **An empty `identity` file stopped the whole cluster.** The script that rolled a disk back did not sync, so the next power cut left
   that file empty. The keeper refused to start, and all 32 machines waited for it for almost six minutes, until its disk was emptied by
   hand. The manual allows for a damaged disk. Fixed in 6a5a164; a local cluster now restarts with that file emptied. The third run's
   script syncs, so it does not test the fix.

During that outage five disks were emptied or rolled back, more than the manual allows, and one job went back behind its saved step.
Every confirmed job still ended with the right bits.

## The check's own mistakes

- It first left fits out of `saved_steps_hold`, and so saw one of the three jobs of violation 2. Comparing fits like other jobs gave false
  alarms: early in an evaluation, a fit's status shows the saved step of the one before.
- It flagged two jobs of the third run. `status` gives a recovery's saved step without its phase, and the check read a fault during
  loading as a return to the forward pass. `result.json` has the phase, and showed reverse. The corrected check still flags the first two runs.
- One run was void: the load had another cluster's credentials, and retried for minutes. It now stops at once.
- `--reference` had not finished the 96 x 96 x 48 gradient after ten minutes, so that job is compared with a one-node run only.

## Local recovery

Its code was read by a model that had not written it, with one question: which two copies of a block, or of a link, can meet? The
existing random test moved single blocks, so a node seldom left whole and returned with its old ones. `recovery_stories_test.cpp` does
that, on random jobs. All three defects were guessed from the code first, and then shown by an earlier form of that test. None gave
wrong bits.

| defect | effect | first seed that shows it with the fix taken out |
|---|---|---|
| An original that stood exactly at a later reverse save was kept, though it lacked the exchange before that save. | a hang that no timer ends | 528 |
| A replay took plain values from a duplicate, and then coded ones from its original, in one chapter. | a failed check, and a rollback | 54 |
| A block was kept because its companion was, but that was the companion's original on another node. | a hang, or an exception on the node | under 600 |

The default is 60 seeds, so each defect also has a test of its own in `local_recovery_test.cpp`. After the fixes, 5,700 stories of the
earlier form passed, with over 20,000 local recoveries. That form twice called a slow fit hung, since it went by elapsed time.

The second defect leaves the right result, so the audit would have passed it. Hence `no_check_fails`, which reads each recovery's cause.

Nodes were expected to pass `memory_per_node` when survivors with logs take on more blocks. They did not: with 24 blocks on three nodes
and eight limits from 700 to 1,300 MiB, six of them with a kill in reverse, the peak was at most 81% of the limit.

The load then got fibres, traces, several beats and larger gradients. Local processes with one thread each, on a busy 32-core machine:

| | first | second |
|---|---|---|
| commit | bfe9f33 | 24f60fc |
| nodes, users, seconds of load | 8, 3, 150 | 12, 3, 200 |
| faults: equally many kills, pauses, restarts, old and emptied disks | 25 | 30 |
| jobs: done, cancelled, refused as meant | 37, 2, 0 | 109, 11, 4 |
| downloads, all with the undisturbed bits | 74 | 218 |
| recoveries; local ones | 89; 54 | 96; 58 |
| jobs seen with beats side by side | | 3 |
| violations | none | none |

## The wider load on real machines

Local recovery and the new kinds of job had been audited only on one host. At a4d51de the load ran on 32 one-core virtual machines,
with 6 users, 340 s and seed 2. The plan of faults was fixed beforehand and run once, and no check was changed.
[A table](earlier-runs.md#the-audit-on-32-machines) lists the 28 faults.

| | |
|---|---|
| jobs: done, cancelled, refused as meant | 122, 11, 5 |
| done: forward; gradients of times, traces, three beats; fits of conductivities, fibres | 16; 18, 14, 29; 17, 28 |
| results by nodes: 1, 2 to 10, 16, 21, 26 | 39, 80, 1, 1, 1 |
| jobs seen with beats side by side | 4 |
| recorded calls | 10,933 |
| downloads, all with the undisturbed bits | 244 |
| largest distance from the reference | 2.4e-15 |
| recoveries in finished jobs: loading, forward, reverse | 15, 130, 141 |
| local ones | 5, 89, 61 |
| violations; broken invariants or crashes in the nodes' logs | none; none |

The checker's 286 recoveries overstate what faults exercised, because a result lists planned moves among them. By cause:

| cause | recoveries | local |
|---|---|---|
| a node was restarted | 79 | 7 |
| a node was silent | 54 | 44 |
| one node heard nothing from another | 36 | 29 |
| a node came back before its blocks had been replayed | 6 | 6 |
| a move: faster on other nodes | 69 | 48 |
| a move: a slow node, a slow link | 40, 2 | 19, 2 |

So 175 followed a failure. Of those 86 were local, and 73 of the 86 replayed at least one block.

Two cuts isolated the leader of the moment. Each such leader took the others for down, and logged the end of 17 or 18 epochs. The
results list only 11 recoveries with that cause in the whole run, and no promise was broken.

Three things break no promise, and were not explained:

- No fault slowed a processor, yet 40 moves were off a node that ran at 29 to 56% of its speed. 28 of them named one of the first five
  keepers, whose one core also runs etcd. The machines' own speeds vary too, and the record can't tell whether the moves paid.
- One `medium` fit took 269 s and 22 recoveries, 9 of them moves.
- The last job, a `medium` fit of fibres, ended 129 s after the last fault and 115 s after the last new job was sent.

The run is one sample. An emptied disk stood in for a replaced machine, and disks were lost at least 20 s apart.

## The same plan after two more fixes

Two fixes followed that run: room for a save's copy within `memory_per_node` (002655a), and waiting out repeated pauses (f740164). So
it was repeated once at f740164, with the same load, seed, 28 faults and checks. Two unrelated clusters ran on other machines of the
same network meanwhile. The cuts therefore listed the machines of both sides, where they had said "all others".

| | |
|---|---|
| jobs: done, cancelled, refused as meant | 170, 16, 9 |
| done: forward; gradients of times, traces, three beats; fits of conductivities, fibres | 25; 26, 24, 38; 20, 37 |
| results by nodes: 1, 2 to 10, 12, 13, 17, 24 | 59, 106, 2, 1, 1, 1 |
| jobs seen with beats side by side | 4 |
| recorded calls | 13,134 |
| downloads, all with the undisturbed bits | 340 |
| largest distance from the reference | 2.4e-15 |
| recoveries in finished jobs: loading, forward, reverse | 6, 102, 117 |
| local ones | 0, 81, 70 |
| violations; broken invariants or crashes in the nodes' logs | none; none |

| cause | recoveries | local |
|---|---|---|
| a node was restarted | 37 | 0 |
| a node was silent | 74 | 63 |
| one node heard nothing from another | 16 | 12 |
| a node came back before its blocks had been replayed | 4 | 4 |
| a move: faster on other nodes | 60 | 48 |
| a move: a slow node, a slow link | 30, 4 | 21, 3 |

So 131 followed a failure, and 79 of those were local.

The run shows that the fixes broke no promise under this plan. It does not show that they work. No sound job of the load sets
`memory_per_node`, and the plan does not pause one node again and again. Nor can two single runs say why more jobs ended in this one.

What was unexplained remains. 30 moves were off a node that ran at 28 to 54% of its speed, and 22 of them named one of the first five
keepers. The longest job, a `medium` fit of fibres, took 228 s and 11 recoveries. The last job ended about 100 s after the last fault.

## After the band, the coarse grid and one recovery

The catalogue had fallen behind the engine. Its longest job ran for 40 ms, so no tile ever froze. None had a dense rerun, a coarse
grid, little memory or a Python caller. The command in the manual could not even run, since the toy jobs now raise doubts that only the
test suite accepted. `no_check_fails` listed the messages of failed checks, and knew none of the newer ones about cached ghosts, masks
and codes. It now lists the causes that a fault or a move gives, and takes any other for a failed check.

This time `src/` was read too, for those causes and to mend what was found.

| local run, of one-thread nodes on a busy host | seed 101 | 102 | 103 | 104 | 105 |
|---|---|---|---|---|---|
| nodes, seconds of load, faults | 6, 80, 15 | 6, 100, 20 | 7, 150, 30 | 7, 150, 25 | 7, 150, 25 |
| jobs done, all with the undisturbed bits | 42 | 72 | 101 | 69 | 66 |
| recoveries and moves | 27 | 35 | 45 | 60 | 58 |
| gradients that went on from a pause | 5 | 39 | 43 | 23 | 23 |
| findings | 1 to 3, 5 | | 4, 6 | | |

No finding was a wrong bit or a lost save. Four were wrong figures in a recovery:

1. **A new leader reported the whole epoch as redone:** 350 steps for about 50. It had heard nothing of the epoch that it ended.
2. **A fault on the coarse grid reported 29,720 steps for 47,** since the next evaluation was planned as a gradient. Both were found and
   mended elsewhere in the same hour.
3. **That recovery was timed at 85 s,** until the next evaluation, though the fit moved again after 0.5 s. The test for it also showed that an
   epoch with only coarse work was missing from `effort`. Fixed in 8677b5b.
4. **A fault in a fit's last forward run reported a gradient:** 1,150 steps for 400. Fixed in 3340966.

Two were the check's own:

5. It took a dense rerun for a lost save. It now allows one such return, in a job whose undisturbed run has it.
6. It took the save of an earlier beat for one of the present beat, which `status` did not tell apart. Since 2a70ea0 it does, and the
   check compares all jobs exactly, where it had guessed for fits and beats.

### Judging redone work from outside

| option | outcome |
|---|---|
| at most the rest of the evaluation | always sound, but a reverse pass that recomputed every checkpoint would pass |
| the work between the save and the recovery's step | false alarms: that step is the leader's last word. One recovery redid 444 steps where this allows 328 |
| that, plus some seconds at the job's pace | not built: on a busy host a pace that never raises a false alarm covers a whole small job |
| that, plus two intervals of `save_every` | chosen. A block waits for its last save, so it can't be further ahead |
| the reported work against `effort`, less the undisturbed run's | also chosen. It flags 2 and 4; 1 was within its tolerance, and was seen by reading the record |

Neither counts the work itself: both trust the program's counters. `promises/lost_work_test.cpp` observes each computed round.

The audit did not find the race that 344c5c5 mends. It needs threads that share a block of a million cells, and the local nodes have one
thread. `slab` was added for it afterwards.

A last run, at fb7cb66, had five local nodes of three threads and 8 results of `slab`. It broke no promise: [its figures](earlier-runs.md#the-audit-on-one-machine)
has its figures. Each of its jobs ended on one node, so it says little of ghosts between nodes.

A run on 33 real machines was prepared, with power cuts, partitions and full disks, but no machines could be had. So the audit has not
seen the band, the cache of ghosts or the present recovery under those faults. `wall` has only been run undisturbed.

## Before release 0.2.0

The manual's promises were listed again, by a model that had written none of the engine, and held against the checks.

| promise | check |
|---|---|
| the exchange's inner products agree to 1e-12, across nodes | new: `exchange_is_transposed` runs `verify` under the faults |
| a gradient matches the reference and the dense run; the same bits everywhere | `matches_reference`, `matches_dense_run`, `right_bits`, which now has the residuals' tables too |
| each contribution once, with the same receipt; no partial result | `whole_or_nothing`, which now compares names; `right_bits`, `no_check_fails` |
| saved means on two machines | `confirmed_is_kept`, now also of results; `saved_steps_hold` |
| a fault costs only the work since the save | `redone_work_is_bounded`, `redone_work_is_reported` |
| order in a queue, and none between queues | `released_in_order`, `listings_have_no_gaps`, `queues_are_independent`, `sequences_follow_submission` |
| no fault refuses a job, and every job ends | `endings_are_final_and_earned`, `every_job_ends` |
| `rerun` has the same digest; `remove` frees no input that another job names | new: `a_rerun_has_the_same_bits`, `removed_jobs_stay_gone` |
| a preview has no digest; `stop` ends at the last iteration | new: `an_unfinished_fit_is_a_beginning` |
| every fit has trust, and the intervals and sites that it asks for | new: `fits_say_what_to_trust`; their values by `right_bits` |
| no ghost from the wrong step; a replaced node records nothing | none of their own, since a client sees only the bits |

The load gained fits that find their sites, error bars with held-out points, a coarse grid of several blocks, nodal quadrature and
acoustic waves. Eleven new falsified records each fail the check that they aim at.

### Two rehearsals

Seven local nodes of one thread, on a busy host. A node is now also drained just before it is killed or paused. The second rehearsal (61c383f, 21
faults, 90 jobs done) broke no promise. The first (41d4a30, a fault every 4 s) found these:

1. **One lost disk stopped the records until an operator stepped in.** A drained keeper had been taken out of etcd, but not yet out of
   the roster, when another of the three lost its disk, under a second later. The first one's folder was sound, but etcd's `--force-new-cluster`
   panics with "removed all voters" on a log that holds the member's own removal. So it counted as a second bad disk, where the manual allows one.
   After `records accept-loss`, all 15 confirmed jobs ended as they should, 13 with the undisturbed bits and 2 cancelled by their users.
2. **One coarse fit's figures were wrong** after that: its `effort` was 6% below the undisturbed run's, and a move reported 1,300 redone steps
   for 200. Not traced.

The first is not mended. To pass over the folder would be unsafe, since the leaver and the lost disk may be the only two that hold a write. It
has to be read: perhaps by letting etcd replay the log without that flag, and then opening its database alone. That was not tried.

`result.json` does not list `held_out_0` under `outputs`, which the check of whole folders first took for a stray file.

### 481 faults on 37 machines

At 532c262, on 37 four-core virtual machines, with six users and two Python callers on another. The load had seed 19, and ran once, for 935 s.
The faults were drawn from seeds, and overlapped. The undisturbed runs were made on yet another machine.

| fault | times |
|---|---|
| a node killed; stopped by SIGTERM; stopped to copy its disk | 170, 41, 14 |
| a node paused for up to 12 s, with its etcd; without | 108, 34 |
| a node back with an old disk; an empty one, at least 30 s apart | 14, 13 |
| the power cut of one machine; of 22 at once, with all the first keepers | 34, 6 |
| a cut for 6 to 12 s: two-way, one-way | 14, 16 |
| 25% of a node's packets lost, with reordering and duplicates; a disk held to 20 operations a second | 11, 6 |

Nodes were also drained 61 times, each about a second before a planned kill or pause. By the logs, 50 moves took place. A fault hit a
job 64 times while it waited to move, and 22 times before a moved job was back.

| | |
|---|---|
| jobs: done, cancelled, refused as meant | 236, 10, 8 |
| their downloads, all with the undisturbed bits | 472 |
| results by nodes: 1, 2 to 10, 11 to 18 | 186, 40, 10 |
| recoveries and moves in them: loading, forward, reverse, coarse, finishing | 41, 181, 34, 293, 1 |
| other jobs: verified, stopped, run again, removed | 15, 21, 42, 84 |
| gradients from Python; those that went on from a pause | 262, 228 |
| recorded calls | 28,422 |
| largest distance from the reference; from the dense run | 7.1e-15, 5.5e-16 |
| nodes that ended by themselves, or logged a broken invariant | 0 |

25 of the 26 checks held as they stood. `redone_work_is_reported` flagged four jobs, and was changed after seeing them:

- A fit with error bars has gradients that its history lacks, so the check allowed for too few saves.
- Three jobs with no fault ran three beats on two teams, where [the idle team repeats a beat](beats-side-by-side.md). They computed 36 to 45% more than
  on one. The check first allowed a third, which was too little, presumably since beats differ in how much sleeps. It now allows one dense beat.

Two things broke no promise, and should be mended:

- **A large coarse fit can stand still while faults go on.** Its probes for `trust` on the coarse grid are not saved. One fit showed the same saved step for
  448 s and 73 recoveries, and the longest job took 827 s. The last job ended 3 minutes after the last fault.
- **A keeper's folder could not be read 18 times.** That is the message of the first rehearsal's finding, but etcd's own logs were not checked.
  With five keepers the records never needed an operator.

What the run does not cover:

- Those fits held back their queues, and a user keeps only six jobs open. So the load thinned: 203 confirmed submissions in the first
  four minutes, and 50 in the next eight. Only 34 recoveries were in reverse.
- A power cut of all machines, a full or damaged disk, a really replaced machine, clock skew, an upgrade, and the records' `restore`.
- Grids above 2.1 million cells, and jobs on more than 18 nodes.
- Any commit after 532c262.

## With units, tight plans and a fit's phases
Models who wrote none of it ran the load with faults on three new seeds, on 2aefa1c7, 6e5187f6, and b6aa0876 with two fixes. None lost data or gave a wrong answer, and all downloads had their undisturbed bits.

- One flag was real, and is mended: while a fit's trust was rated, `status` stood behind its save.
- The checker has four mistakes of its own. It does not know three new causes of a move. It misreads the last row of two kinds of stopped fit. And it forgets some restarts when it times the removal of unused inputs.
- A load of large jobs that took turns on seven small nodes, under 23 faults, found two bugs of the scheduler, which [are mended](units.md). All 26 jobs had their digests and their order.

An earlier run had shown a lost result as done. We deleted all copies of one piece of each of 24 results, on a busy machine, and each showed as refused at once.
The simulator then showed it as soon as one more node fell silent. The leader looks again at each `status`, and a look that could not ask every node withdrew the verdict. Now only a copy that is found does (`FourMachines.ALostResultShowsAsRefusedUntilACopyReturns`).
That run's logs are gone, so we can't show that a starved node was the cause there. A new leader still starts with no verdicts, and has none while a node is silent. `result` then waits for that node too.

## Before release 0.6.0
A model that wrote none of the code ran three new seeds on 1849d9cc, once each. Six nodes shared six or seven cores, and other work starved those while the main load's faults ran.
Each seed also ran five users' banded gradients of 1.1 and 1.6 million cells, beside small jobs, on nodes of 480 MiB. Those took two or three nodes each, and took turns.

| seed | 80605 | 80614 | 80626 |
|---|---|---|---|
| cluster | an archive | two zones | three zones |
| main load: jobs; faults | 244; 36 | 232; 32 | 223; 12 |
| downloads compared, all with the undisturbed bits | 538 | 432 | 697 |
| results with a predicted map; with samples or their intervals | 42; 7 | 56; 7 | 42; 15 |
| large load: jobs, five of them large; faults | 160; 29 | 100; 28 | 116; 20 |
| downloads compared, all with the undisturbed bits | 435 | 349 | 372 |
| turns and resizes | 9 | 15 | 15 |

Nothing was lost, and no answer was wrong. These were flagged:

| flag | seed | cause |
|---|---|---|
| a step was shown as saved while two frames lay in one zone | 80614 | The judge's. The step was 480, and the frames were of steps 500 and 600. The leader had held the step back until all that it needed was in both zones. The judge now leaves out items of later saves |
| a stopped fit had a history that the whole fit lacks | 80605, 80614 | The judge's. A fit of durations ends with a row `result`. Both had the history and the files of an undisturbed fit that was stopped there |
| a new job took over a minute after a zone was lost, or three nodes left with notice | 80626, 80614 | A delay, and still flagged. It took 144 s and 77 s, behind the small jobs of its own user, who is the busiest. Over 30 other jobs were released in each of those minutes |
| a job gave its turn at step 2,924 in reverse, with 2,928 saved | 80614, large | The product's, and still flagged. It lost one round of four steps, where the manual says that a turn loses no work |

The two corrections of the judge have had no second reader. The verdicts are the same whether or not the judge sees the files that an old disk brings back.

**The earlier alarm** was a step shown with four pieces on one machine, 10 s after a zone was lost. It was probably the judge's too, which counted pieces that the step does not need. Its record is lost, so that is not shown, and it stays a known issue.
Reading `second_copies.cpp` and `epochs.cpp` found no way to show a step with one copy once the loss is noticed. It left one suspicion, which no run has shown. A writer counts zones by its own view, and the leader trusts every write of an epoch that began after a second zone returned. So a node whose view lags might put both copies on two machines of one zone.

Not tested: the loss of one of two zones, a long stall, a turn that ends after five minutes, the trials at rest (scrubbing, lost results, restoring a backup, TLS), and e4a7886a's change to an ECG's trust.
