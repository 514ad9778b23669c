# The simulator, and what it found

## The problem
The promises are about rare orders of events: a save that races a fence, a power cut between a write
and its sync. A test on real processes spends seconds on each such order, and can't replay the one
that failed.

## Choices
**Real jobs, not a model of one.** The nodes run the real kernel on grids of at most 720 cells, made by
the real job parser. A stand-in for the blocks would be faster, but three of the planted bugs (a
contribution added again, accumulators left out of a save, a ledger not restored) show only in the
result's bits or receipt. A seed costs about 0.1 s of one core all the same. Tasks are slowed in
simulated time, so that a job of milliseconds spans the seconds in which faults happen.

**The audit reads disks and records, not nodes.** "Saved" is checked at the moment when the
transaction takes effect, against the files that are synced then. Waiting for a lost copy to spoil a
result would need two more faults to line up.

**etcd is modelled.** The records are one linearizable table with delays, outages and late commits.
The guard against etcd's old disks is tested on real etcd instead.

## The wrong guess: heal, then wait
The first version struck random faults, healed all of them, and then asked that every job finish. It
ran 5,000 seeds and found nothing in the product, which looked like good news. But healing rescues a
cluster that is only waiting for the fault to go away. The second version lets one fault last until
the jobs are done, in 40% of the seeds with three machines or more. It found the first two bugs below
within 200 seeds.

## Bugs found
| bug | how often | fix |
|---|---|---|
| A subtree between two stages reported the earlier stage, not done. That looked older than its last report and was dropped, with its silences, and the job waited for ever. | 8 in 4,000, with this fix alone taken out | silences and faults are taken from every report |
| A node that could speak but not hear was never doubted. A driver on it waited for ever for its save to be confirmed. | with the first, 10 in 5,000 | an orphan names itself as suspect, and a repeated save raises doubt |
| A late copy of a submission, after its job was removed, made a second job. | 2 in 12,000 | the leader remembers removed jobs' tokens |
| After a power cut to the cluster, each returning node ended an epoch. One job on 64 nodes took 91 epochs. | seen in the counts of recoveries | a loss just after a start has all the job's nodes probed: 17 epochs |
| On a slow node, a job that was asked to move did not reach its next save in the 10 s that it had, and lost all its unsaved work at each move. | 1 in 30,000 | a move waits longer for a slow job's save |
| A node with an old view told a client that a saved result was lost. | 1 in 30,000 | see [store-placement.md](store-placement.md) |
| A node that was taken for down dropped its copies as surplus. | 1 in 30,000 | the same |

Any change to the code changes what a seed does, so a seed that passes after a fix proves little. The
last two have unit tests of their own.

## Failures that were the simulator's
- It wanted each reported saved step to have a record of its own. The leader merges a save and the
  job's end into one transaction, which covers the step as well.
- Slowdowns of one node multiplied, so a task could outlast the healing by hours.
- It called a job stuck after 10 minutes, though a job with one checkpoint slot was still getting
  further. A job is now stuck when it saves no new step for that long.
- It destroyed three disks because a fourth still had the piece. That one was a drained node's, where a
  power cut had brought the removed file back, and it was then thrown away as planned.
- A user cancelled a job that they had removed, and one random job had no electrode that the front
  reached, and so no gradient.

A later review held the loosened checks against the promises.

- **The reported step** was compared with the furthest that had ever been saved. A leader that went on
  reporting that step after a fallback, a lie about what a crash would cost, passed 300 of 300 seeds.
  It is now compared with the saves that stood during the call, and 20 of those 300 catch that leader.
- **Stuck** was counted in whole windows, so 20 minutes could pass, and for all jobs together, where
  the manual said each. It is now 10 minutes from the last advance. It still counts all jobs together,
  since one may rightly wait for another. A job that never advances is caught once the others have ended.
- **Sparing copies** on draining nodes weakens the faults and not the checks: no seed makes a draining
  node the last holder of a result by destroying the others. A timed test now does.

Seeds 0 to 2,999 pass the stricter checks.

The digest alone did not catch the ledger that was not restored within 180 seeds, because the
gradient is still right. With the receipt compared too, 38 of 200 seeds catch it.

## Counting redone work
A result's own figure for redone work had been 0 when it was not, so the simulator counts rounds through `sweep/observer.hpp`.
Running each seed's jobs calmly for comparison would not do, since their memory depends on the other jobs of the moment. So the
calm count is that of the first epoch's schedule, and every reversed beat that no fault touches must take exactly that many rounds.

The bound for survivors with less memory took three tries:

| bound | seeds that broke it | why |
|---|---|---|
| the best calm run in the survivors' room | 11 of 2,716, with the full disk below | saved checkpoints lie at the old spacing, so a shorter tape must advance between them |
| a calm run over each gap between saved checkpoints | 9 of the first 700 | a forward save's own state does not become a checkpoint if the schedule would not stop there |
| the same, with or without that state | none | chosen |

The same seeds found two faults in the product. Each has a test in `tests/promises` that fails without its fix.

| bug | how often | fix |
|---|---|---|
| A survivor's full disk cut the depth to the checkpoints that were saved already, which left the rest of the beat one slot. In the test, a beat of 150 rounds passed the bound by 495. | among the 11 above | a save holds its schedule's depth, and a later epoch plans with at least that. A save that then does not fit is given up |
| A fit that blurs its steps had another receipt after a crash between evaluations, with the same digest. The blur's exchanges were named after evaluation 0. | 11 of 2,716 | an epoch's first op names the last finished evaluation |

A slow machine still costs the job of `Slowness.*` 22% and a slow link 21%, against a target of 15%. Guessing a move's cost in reverse
at 0.5% of an evaluation, in place of 6%, gave 19% and 20%, and was not kept.

## Seen, and left
On 1,000 healthy nodes with tasks of seconds, whose times vary by half, the leader moved one job six
times, mostly for a node that only seemed slow. The result was right.

## About 83,000 seeds after the band
Seeds from 200,000 on, with the code of 08f4c3d. Four failed. Three looked like stuck jobs, and I first took those for one bug in
recovery. A trace of each file's writes, removals and damage showed two other causes.

| seeds | cause | fix |
|---|---|---|
| 210185 | The product's. Both copies of a checkpoint were damaged, and three machines were gone but not forgotten, so the job waited for them "as long as an evaluation has taken". That time included 608 s in which the job had no nodes | it counts only the threads' busy time |
| 211675, 220027, 261852 | The simulator's. A node had asked its disk to remove a surplus copy, after three others were confirmed, and the disk hung. The faults took that file for a last copy, and destroyed the others. The jobs then rightly waited for their input | a file that is being removed is not counted on. No check has changed |

Seed 300246 was the simulator's too, with that code as well: one block, on a node that was eight times slower, needed over 10 minutes from one
multiple of its `save_every` to the next. Such rounds now count as an advance, within one epoch. The job stayed on that node beside six idle ones,
because a node's rate is compared only with those of the same job.

Two planted livelocks showed that this hides none. A beat that began again for ever broke the bound on work, in 3 of the first 10 seeds. An epoch
that ended at each save was called stuck after 10 minutes, in 2. Neither is kept in the code, but a scene holds that such an epoch's rounds are no advance.

Each of the first four has a scene in `timed_faults_test.cpp`. So has the planted `missing-epoch-check`, which one seed in 100 caught.

## Seeds 400,000 to 499,999
Two failed, with the code of a281c07. One job never left the queue, and one could never save, but the cause is the same, and the product's.
The first leader began to lose long packets within 60 ms of the cluster's start. A node blames itself for that only on the word of two
peers ([why](sick-machines.md#lost-long-packets-took-four-tries)), and it asked members alone. Joining takes a long message, so this leader never had two.

| seed | who had joined | what followed |
|---|---|---|
| 481738 | the leader, of four nodes | nobody else was admitted, and no job was accepted |
| 491146 | the leader and one more, of three | the leader marked that one down, and ran the job alone |

A real cluster whose first leader has too small an MTU from the start is in the first case. Now a node also asks the keepers that are no
members yet (3976764). No check has changed. Both seeds still failed just before that commit, and pass with it. `FirstLeader` in `defects_test.cpp` has a scene
for each. The only keeper of a cluster still leads on, since nobody could take over.

## Fits that go on after their search
The workload's fits already moved their sites, and many had one probe for their trust. Now four in five of those on small grids take eight
iterations, a coarse grid, error bars from four members, or error bars with regions. Only 5 of 28 fits with a coarse grid took passes on it.

Two of the first 960 seeds, 7502 and 7507, were called stuck, and that was the simulator's. Their fit saved every 25 s, but a position does
not count coarse evaluations, and one pass of them took over 10 minutes. I first blamed the preconditioner's sweeps, but there were at most 109 to a stage.
In 7507 the job had one checkpoint slot, so each coarse gradient took about 4,000 rounds. A save that holds more finished coarse evaluations than any
before it is now an advance. Work that is only repeated still is not. Both jobs then end with their undisturbed bits.

Seeds 0 to 1,999 then passed. In 58 of them a fit went on from a save after its search, which each seed's line counts as `in_ending`.

Three of the next 300 (500228, 500275, 500280) showed the same gap in another check. Of two saves at one position, the one with fewer items
counted as a fallback, and the coarse descent rightly drops items as it goes. In 500228 no epoch had even ended. Such saves are now compared by their
coarse evaluations first, so losing one of those is a fallback too. Then 2,585 seeds passed, the first 20 of each hundred from 500,000 on, for more kinds of jobs.

A seed now costs 0.29 s of a loaded core where it cost 0.16 s, over the same 400 seeds.

## Seeds from 600,000
Of 97,544 that ended in the time allowed, at af87e3f, one failed. In 684442 a cluster that lives for one run refused a job for want of nodes
the moment a link was cut: its minute of patience was counted from the submission, and the job had queued for longer. It now counts from when
nodes are lacking. `Sharing.APassingClusterWaitsAMinuteForNodesHoweverLongTheJobWasQueued` fails without that.

At e791d8a, 94,523 seeds from 700,000 on passed and none failed. A time limit cut off the rest of the 100,000.
