# Rolling everything back can stand still, and saves are what slows a weak network

## The problem
Until now a fault's cost was known from the simulator and from processes on one host. We ran 32 blocks of a million cells on 33
one-core virtual machines. A kill cost 8.4 s in forward and 26.7 s in reverse, one run each. [The manual](../docs/performance.md#faults) has the present figures.

## What we expected, and what we saw
We planned 18 runs of a minute, at 750 steps. The first took 132 s, with the threads waiting for 66% of it: 22 GB of ghosts and 28 GB
of saves went through tunnels on the same cores. We cut the steps to 400 and then 256, and still finished only eight more runs.

We took the one slow machine for a bad host and left it out. Then the machine that had inherited its place as a keeper became slow.
etcd had used 60 s of that core in 455 s. We have not shown that this explains a rate of a third. With one spare and two nodes called
slow, 32 equal blocks need two on some node, and the planner then rightly finds 16 nodes as quick as 31. It does not know that 16
nodes have half the links to save through. That spoilt the comparison with and without saves.

## The job that stood still
With a different node paused every 20 s, a 67 s job was at reverse step 376 of 400 after 208 s. There were two causes.

**Three epochs in a row saved nothing.** The pacer chose the first reverse save just as the forward pass ended. At the forward rate the
next fold was near enough, but reverse is about a third as fast, and a chosen save was never looked at again. An undisturbed run
showed over 20 s between saves too.

| option | longest gap in `SavePacer.DoesNotWaitForAFold...` | verdict |
|---|---|---|
| as it was | 20.1 s, and over 13 s for 76 of 141 lengths | breaks the rule of a save every 10 s |
| aim again whenever the measured rate falls | not built | the rate in reverse comes in bursts, and each dip would buy a large save |
| aim again once 9.5 s have really passed (340cc57) | under 13 s for all | chosen |

It has a price, which we saw only after committing it. The new save falls between folds, where it is over twice the size. Such saves
slow the job until a fold is more than 9.5 s away, and then every save is a large one. Before the change, an undisturbed run of 400
steps stayed at the folds (67 s, 11 GB), and two other runs slid into large saves by themselves. After it, four of five runs of 256
steps did (70 to 97 s, 20 to 26 GB), and the fifth took 60 s with 12 GB. These were not alternated. We kept the rule on saves.
Folding more often would make every save a small one, but it moves the gradient's last bits, and was not tried.

**Then recovery itself outlasted the period.** From the save at reverse 376, every epoch recomputed 156 forward steps from the save at
220. It gained 8 steps or none before the next fault, six times running, and completed no save. Pacing can't cure that, and we did not
rerun this case after the change. It needs survivors to keep their checkpoints across epochs, and only the lost blocks to replay.

## The lab's day
The simulated day has the cores 89% busy, with jobs that cost nothing to exchange or save. With real jobs the scheduler gave out over
99% of the threads, and the cores were 71 to 74% busy: a job that has a one-core node to itself leaves it idle while it waits for
ghosts. One large job arrived when the cluster was full, got three nodes, and was a fifth done after 141 s.

Two mistakes were ours. The first day's oversized jobs had 2^34 cells, and `submit` had spent up to 92 s of the client's CPU and 1 GB on each
when we interrupted it. It does not ask first whether such a job could fit. In the second day each keeper killed itself if it
led after 60 s, so the successor died 2 s after the leader. The cluster took that well: every queue stayed in order.

## With local recovery
[local-recovery.md](local-recovery.md) ended the standstill in the simulator at once. On real machines it took three more rounds.
These ran 640 steps on three clusters of 33 side by side, whose hosts were busy: the job took 51 to 56 s with saves off.

**Saves between folds, again.** With saves the same job took 52, 65, 66, 68, 70 and 122 s. The last wrote 27 GB where the first wrote 7:
one large save slowed it until the next fold was over 9.5 s away, and so on. The pacer now waits for a fold for eight times as long as a
save takes, up to 20 s. The next three undisturbed runs wrote 10 to 13 GB and took 70, 71 and 81 s, each as the first job of fresh
processes. The price is the rule of a save every 10 s, on machines whose saves take over 1.2 s.

**Jobs that began without logs.** Two of three clusters rolled all blocks back at the first pause, and then gained 8 steps in each
20 s. Earlier jobs had left a few nodes marked slow, so the new job was placed on 29 or 30 nodes, with no room for logs on those that
had two blocks. A new job now keeps its logs unless it is 2.5 times quicker without.

**The race set others back.** The third cluster recovered locally, and still stood at one step for 90 s. Blocks of earlier faults replay
at each new epoch. The paused node came back after 10 s, just before they were done, and its return began another epoch. It now
returns only if its own blocks are the only ones that replay. The trade-off's runs had one fault each, so they could not show this.

**Moves in reverse** for nodes at 39 to 58% of their speed stalled the job for 7 to 26 s, where the leader guessed under 2. Its first
guess is now 6% of an evaluation. Such moves still happen, and still cost more than they gain.

On quiet hosts, after these changes, the job with a pause every 20 s took 49.5 s against 38.9. We can't say how much of that is the hosts.

**A replay longer than the period.** One more cluster then stood at one saved step for nine minutes, with local recovery working. The
survivors had got 240 steps beyond the save when a pause came, and the nearest forward save was 520 steps below it. That replay took
about 20 s, no save can be made during one, and each pause began it again with one block more. Keeping blocks that are halfway through
a replay would shorten this, but the newest one would still not finish. So the leader now waits such pauses out (f740164), once a job
has saved nothing between two. A simulated job that did not finish in 600 s now takes 196. Repeated deaths can still do this.

## Local replay, on 33 one-core machines
These are the last figures of the builds that replayed only the lost blocks (ab2c3a6 to f740164). The job was dense, had 1,000 steps, and
took 44.5 to 66.5 s undisturbed. Rolling all blocks back was never timed against them on one cluster; its figures are in the manual.

| fault | extra time | until it was back, s |
|---|---|---|
| a node killed in reverse | 11 s, -1 s | 9.1, 9.3 |
| the driver's node killed in forward | 10 s, 1 s | 7.4, 5.2 |
| the leader's node killed in reverse | -3 s, -2 s, 13 s | twice it had no block; 10.7 |
| a node paused for good in reverse | 19 s, 13 s, 52 s | 10.9, 10.0, 19.2 |
| a node cut off in reverse | 2 s | 9.7 |
| three busy loops beside one node | 16%, 50%, 15% | the move took 1.4 to 1.6 |
| one disk at 2 MiB/s | -3% | no move |
| one link at 30 Mbit/s | 6% | the move took 2.6 |
| a different node paused for 10 s in every 20 | 71%, 28%, 32%; a fourth run saved no step for nine minutes | 5 to 13 each |
| a different node killed in every 20 s, and back after 10 | 72%, 40%, 191% | 5 to 33 each |
| 1% loss and 5 ms of jitter everywhere; a busy loop on every machine | no node was marked down | |

The last row is one shorter job each, on 31 machines. The cut, the disk, the link and the loss were made outside the benchmark.
On one-core machines the keepers are often the slow ones, so give keepers a second core.

## Rolling back misses its targets on slow machines
The targets were 5 s for a fault and 8 at worst, and 8% for saves. On 28 machines at half their speed we measured 3.1 to 16 s, and about 19%.
Lost work is the largest part: a save took 2 s to write, the next is ordered twice that later, and a fold comes only every 3 to 4 s in reverse.
The two worst cases had causes of their own, mended since and not timed again: forward saves that stretched to 8 s, and a new leader's wait of 5 s.
