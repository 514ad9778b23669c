# A user below their share starts at once, on shared nodes

## The problem
Forty users share the cluster, and fits run for hours. Nobody should wait for the end of another's fit, and the cores should be 85%
busy while work waits. A job goes at the pace of its most crowded node, so sharing one node idles all its others.

## Options
Each was run on one simulated day of 60 minutes and 3,286 jobs (`tests/unit/node/lab_day_test.cpp`), undisturbed and with the
leader's machine lost. Jobs are pretended: loading and moving cost nothing, and a job can't use time that a slowed one leaves. In all
of them, 99% of light users' small jobs started within 0.008 s.

| option | commit | cores busy, % | 99% of light users' larger jobs start within, s | epochs |
|---|---|---|---|---|
| share the least loaded nodes | 61ffa01 | 88.5, 87.6 | 419, 545 | 3,492, 3,509 |
| share the nodes where others are slowed least | 0296b6f | 90.4, 89.1 | 10.5, 2.3 | 4,100, 4,141 |
| and move for speed only onto idle nodes | b1a26ac | 89.5, 86.5 | 5.0, 5.1 | 3,545, 3,528 |
| large jobs wait for idle threads | 80e8eb5 | 94.0, 93.9 | 67, 111 | 3,368, 3,372 |
| the third, and jobs grow to their user's share (chosen) | d4bc6f6 | 89.3, 90.0 | 8.5, 5.0 | 3,515, 3,406 |

Waiting for idle threads keeps the cores busiest. It lost because its wait has no bound: this day's longest jobs take minutes, and
behind one real fit on every node a second user would wait for hours. Differences of a point or two are within what unrelated changes
to the code have caused on the same day.

## What failed
- The first option looked like the obvious one, and missed the target on a day of 10 minutes (82.7%). It spread each newcomer thinly
  over many jobs' nodes, and so slowed all of them.
- The second made about 600 more epochs: a job moved onto others' nodes for its own gain, and they then moved too.
- The third left a job that began in a crowd at its first size for good, since waiting jobs took every thread that came free. Beside
  a long sweep it had 1.9 threads of the 8 that were its due. The day's figures did not show that; a test of its own does.
- At first the day drew its arrivals from the simulation's own random numbers, so each option met another day. The table is from after
  that was changed.
- Moves were far too eager for real machines: any gain of 10% on two looks half a second apart. On 16 virtual machines, whose rates
  swing by a factor of two and start low from page faults, a job of 100 s was moved twice for nothing, and one with `save_every = 0`
  was restarted from step 0 three times. The pretended jobs hid this, since their rates are steady and their moves free. Now only a
  rate under 45% counts as slow, the gain must last 8 s and pay twice the move's cost, and a job that saves nothing stays. The day
  then has 3,320 and 3,314 epochs, with the cores 89.2% and 88.3% busy. The costs in that rule are estimates, not measurements.

## Filling the gaps
On [real machines](fault-costs.md) 99.5% of the threads had a job, and the cores were 74% busy. Threads were counted as taken while
their job waited for ghosts. Drivers now report each node's busy share, and a waiting job starts in what is left.

The pretence could not judge that. Its pools let a held-back job's time go to waste, so nodes with four jobs stood a fifth idle, and
filling seemed to lose (84.7% against 87.4%). Its pools now pass that time on, which alone raises the old rule to 93.5%, so the table
below can't be compared with the one above. When jobs also wait a third of the time, the old rule gives about the real figure.

| option | cores busy, %: no waiting | waiting a third | epochs | verdict |
|---|---|---|---|---|
| no filling | 93.5 | 75.9 | 3,686 | |
| fill anywhere (9f5a57e) | 94.6 | 94.6 | 4,075 | beside a sweep, another user's job got 3.9 threads of its 8 |
| not beside a user who has only a fair share (4a2c750) | 95.2 | 94.8 | 4,106 | chosen |
| the same, on one node each | 96.8 | 95.2 | 3,690 | 89.5% on a day of 10 minutes, against 94.3%; and a huge job could land on one node |

A lower priority in the pool would take only the gaps, and spare the exception. It was not built.

With real jobs, on 16 processes of one busy host for 50 s, the threads were runnable for 84.5% of the time without filling and 91.6%
with it (one run each). It has a price: jobs were made to give up memory 15 times, against none. Memory is then what limits the filling.

## Small jobs' starts
The slowest 1% took 2.0 s, and 4.6 s with the leader killed. We found four causes by reading, and have not measured them apart.

| cause | remedy |
|---|---|
| a user's third small job waited for one of the first two | up to eight run, within 60 core-seconds |
| a silent leader kept its claim for the whole limit | half of it, if the keeper hears nothing from it either |
| every command tried the same keeper first, and waited 1 s if that machine was gone | 0.25 s, unless it has greeted |
| a job could be given to a node that was already in doubt | a small one is not |

On those 16 processes, 99% of 90 small jobs started within 1.3 s, and within 1.2 s in a run whose leader and its etcd were frozen halfway.
If the lost machine also leads etcd, etcd's own election of 1 to 2 s comes first.

## The rules
Users take turns, the one who holds the fewest threads first. A user's **fair share** is all threads divided by the users who have
unfinished jobs. A job is **small** if its estimate is at most 30 core-seconds, until it has run for 30 s. Each user's small jobs
start in submission order, and so do their large ones. A job starts as soon as its memory is free and one of these holds:

| condition | so that |
|---|---|
| it is small, and its user then runs at most 8 small jobs, of 60 core-seconds in all | no small job waits for a large one |
| half of what it could use, up to a fair share, is idle or within its user's share | every user can run at least one job at once, and a sweep takes no more than its share while others want theirs |
| more than 10% of the threads are idle | the cluster stays busy |
| running jobs leave more than 5% of the threads' time unused | the time in which they wait for ghosts is used |

A job that starts under the last rule goes to the nodes with the most unused time, and takes only half of the memory that is spare
there. It keeps off nodes that are 85% busy, that have four blocks running for each thread, or that run a large job of another user
who has no more than a fair share.

A job that lost a node goes before all of these. `adhex status` gives a waiting job's place in line, what it waits for, and its
expected start, which supposes that each waiting job takes over the threads of the next job to end.
