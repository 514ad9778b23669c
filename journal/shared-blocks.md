# Several threads on one block

Figures are ns of one core for a cell-step of a gradient, through `adhex run`. "Zen 3" is an idle 32-core guest on a shared host.

## The problem
Blocks belong to the job, so one cut must serve one core and many. On a Xeon, 128 x 128 x 64 took 14.3 as one block and 16.3 as
four, but one block could use only one core. And 16 blocks on 16 threads compute least, but wait for the slowest thread.

A wavefront's tile needs only that the tile before it is a plane further on. So threads can run a block's tiles as a pipeline, with no
ghosts between them and no change of bits. We hoped to make the default blocks larger that way, and longer rounds with them.

## What was built
`base/relay.hpp`: a task offers its tiles, and pool threads that have no task take them in order. A thread waits only for a tile that
is already running, so there is no deadlock, and without helpers the tiles run as before.

The first version slept on a condition variable at each plane. A plane takes about 25 us, and on four cores of a loaded Xeon one block
took 22 to 53, where four blocks took 21 to 28. Yielding for up to 500 us before sleeping gave 24 to 45 against 19 to 24: the load hid
any gain. Keeping a tile five planes behind, so that its prefetches leave its leader's rows alone, gained nothing on either machine.

## What it is worth
Zen 3, c643a83, 128 x 128 x 64. The figures are wall time for a cell-step, so they fall with the cores:

| blocks | 1 core | 4 cores | 16 cores |
|---|---|---|---|
| 2,2,1 | 18.5, 18.7 | 6.2, 6.7 | 5.1, 5.1 |
| 2,1,1 | 18.7 | 7.2 | 5.7 |
| 1,1,1 | 17.7, 17.0 | 7.5, 8.7 | 12.4, 10.5 |

Sharing beats idle cores, and loses to blocks. With 16 threads the time spent in the kernel doubled. We blamed the eleven low tiles,
and cut a block for four threads at most (5cb8408). That was no cure: on another such guest one block then took 7.6 and 8.3 on 4
cores, and 12.5 and 11.6 on 16. Four blocks took 7.4 and 7.9 on 4 cores, and 5.1 and 4.9 on 16. Perhaps the rows between two tiles go
back and forth between distant caches, but we had no counters to show it.

On 256 x 256 x 128 and 16 cores, in core time, one run each while the host's load moved:

| blocks | 4,8,1 | 4,4,2 | 4,4,1 | 4,2,1 | 2,2,1 |
|---|---|---|---|---|---|
| 4 steps a round | 44, 47, 57 | 60, 59 | 107, 71 | 78 | 75 |
| 6 | | 50 | 75 | | |
| 8 | | 75 | 98 | 106 | 120 |

## The choice
The default blocks stay. One block would gain 7% on one core, and lose up to 25% on four, more than half on 16, and the use of several
machines.
Sharing stays for the threads that a job's blocks leave idle: a block is offered only while there is an idle thread for each busy one,
and a cardiac block is cut for four threads at most.

The task is charged for its helpers' work and not for its waits. So `effort`, and the speeds by which the leader places blocks, still
count core time.
