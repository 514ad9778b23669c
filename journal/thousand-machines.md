# Five hundred real machines, and a thousand

## The questions
On 1,000 machines of one core, 0.3.0 took 87 s and four leaders to start, and 319 s for `adhex bench larchmont --blocks 16 16 8`.
All that has been done since for that size rests on a simulator, whose costs of a cold path and of a handshake are guesses, and on 200 local processes, which overload their host.
The network of these machines has cold paths only beyond 256 of them, and the targets are set for 1,000, so no smaller cluster answers these:

1. Are all nodes up within 20 s of the last one's start, under one leader, with no false alarm?
2. Does that job take 105 s? If not, how much goes to cold paths, to the network's processor time, to slow machines and to moves?
3. Is the leader's one core enough?
4. Is a later job back within 8 s of a kill, 3,000 steps into the reverse pass, and does it end with the same digest?
5. What do relaying, longer rounds and the saves gain or cost there?

## The answer
**1,000 machines were not to be had, so this is a run on 500.** Half the grid gives each of them the share that it would have among 1,000. That took **161 s, for a target of 105.** The whole grid took 328 s.
0.3.0 was not run that day. Its 319 s were on twice the machines, so both runs suggest about twice its speed, where three times were wanted.

The mean machine is idle for three fifths of the job. **It waits for the few whose hosts take half of their time.** Cold paths no longer matter: loading ended within 2.7 s in every job, and there was no false alarm.

## The runs
They were shared virtual machines with one core and 4 GiB. The client ran on one, whose node was drained. Each row is one run, in this order. Half the grid is `--shape 1024 512 512 --blocks 16 8 8`.

| build | job | seconds; by the client | nodes | moves | ghosts, saves in GB |
|---|---|---|---|---|---|
| a10d8823 | half, first | **161.5**; 164.4 | 479 | 2 | 304, 151 |
| | half, with a kill | 148.5; 152.3 | 472 | 3 | 293, 103 |
| | whole | **327.6**; 331.0 | 478 | 2 | 661, 751 |
| saves wait 8 s for a fold | half, first | 146.0; 148.9 | 482 | 3 | 318, 74 |
| | half, `--save-every 0` | 160.1; 162.6 | 454 | 0 | 249, 6 |
| the same, and eager moves | half, first | 177.7; 180.9 | 480 | 7 | 381, 81 |
| | half, `--round-steps 8` | 181.1; 183.7 | 451 | 8 | 584, 176 |

The five half jobs in rounds of four had one digest, a38b0844…. The other two were compared with nothing. The slow machines differed from run to run, so a difference of a tenth shows little.
Relaying was on; it had been [measured on 32 machines](relaying.md).

## Where the time goes
These are the first job's seconds of the mean core, beside the budget that was made for 105 s.

| | now | budget |
|---|---|---|
| kernel | 21 | 24 |
| packing, saving and the rest | 10 | 8 |
| the event thread, disks and tunnel | 20 | 17 |
| stolen by the host | 6 | |
| waiting, with the two moves | 105 | 56, with the stolen time |

So the work is near its budget, and the whole miss is waiting. By the timeline, the busiest node of each moment delayed the job by 88 s. Of those, 77 were a processor that was taken, 5.5 more work and 2.6 a slow processor.

- **Stolen time lasts here,** unlike [on sixteen machines](sixteen-machines.md). At least four machines lost 40 to 59% for most of a minute, and two of them began in the same ten seconds. By the leader's measure, the nodes that it moved from ran at 22 to 36%.
  One set the pace for 46 s and another for 38, and no move followed.
- **More moves did not cure it.** In the last two runs the policy had no wariness and no trial of its plan. The first of them moved seven times, at 2.5 to 8.6 s each, and the delay by taken processors was still 72 s. The hosts took 4.5% in that run, against 3.4% in the first.
- **There are more slow nodes than spares.** Through most of a job, the leader's plan would have relieved 35 to 90 nodes, and some 20 were idle. Near the end it was 160. We suspect that a thin front makes sound nodes look slow; the next job took only 454.
- **Saves between folds are most of the saved bytes** once a fold takes 4 s or more. Blocks reverse in bursts, and each slow moment brings such a save, with its accumulators. For the whole grid, saves outweighed ghosts.
  Waiting up to 8 s for a fold, judged by the mean rate, halved the half job's. Saves then came 3.3 s apart, and 4.0 s with the eager moves, against 3.1 s without it and 0.3.0's 3.8 s.
  But a job whose folds take 5 to 8 s would save more rarely than in 0.3.0, so **that change was not kept.** A save took 0.3 to 0.5 s to write, and 0.1 s to record.
- **Rounds of eight** sent half as much again, and gained nothing.

By samples of six nodes in the reverse pass, the compute thread had 19 to 28% of the core, adhex's other threads 5 to 9%, and the tunnel 4 to 7%. The leader was 44% idle; etcd had 18%, adhex 18% and the tunnel 11%.

## The start
| | from the last node's start until all were up | of that, joining | leaders |
|---|---|---|---|
| a10d8823 | **17.9 s** | about 11 s | 1 |
| a request to join is not repeated while its link is open | 12.7 s | about 8 s | 1 |
| and reports of copies and speeds wait while a crowd joins | 13.7 s | about 6 s | 1 |

There was one start of each, with another machine as the leader each time, and in the later two the nodes' starts were spread over 3 s. The first keeper needs 5 to 6 s to hear from most nodes.
While nodes joined, the leader's core was full. In the second start 800 of its 1,100 messages a second were those reports. The simulator had shown none of this: it admits a node in 6 ms, and the real leader needed 22, and now 11.
At that rate 1,000 nodes need over 20 s.

## The kill
A node's process was killed at reverse step 992. The job was **back after 10.6 s, for a target of 8,** and ended with the same digest.

| until | seconds since the kill |
|---|---|
| the next epoch was assigned | 0.8 |
| all nodes had loaded | 2.8 |
| had prepared their coefficients | 4.7 |
| had restored their maps | 5.1 |
| had recorded a tape, and reversed a round | 7.9 |
| had redone 92 steps | 10.6 |

The leader's part is as simulated. Each of the other stages waits for the slowest of 472 nodes. The save was one between folds, so the driver's node read 84 MiB back, where it had read 34 in the move before. Planned moves in reverse took 4.9 to 8.6 s.

## What to build next
1. **Move a slow node's blocks without stopping the others.** It has two, with some 20 MB of state, and a move of all costs 3 to 6 s. Short of that, blocks that stay should keep their coefficients and tapes. This is the 77 s, and most of the kill's miss.
2. **Keep a tenth of a large cluster spare,** and find out why so many nodes seem slow at a job's end.
3. **Make a save between folds cheap, or fold more often.** That is half of the saved bytes here.
4. **Admit a node for less.** Each join moves 32 KB of padding, and each batch of them has the leader build its view anew.

## An open question
The first run had no 0.3.0 on the same cluster, and these machines' speed changes from day to day. **How many times as fast is this release there?**
No smaller cluster answers that, since cold paths and the number of slow machines grow with the size.
**That run was not made, for want of time.** The figures above are of builds before 0.4.0.

## The questions for 0.6.0
Only 1,000 machines of one core hold several units of the full run, and have their cold paths and their number of slow machines. [76 such machines](between-nodes.md#later-questions) have shown that the jobs are planned sensibly.

1. How many full gradients an hour do two waves of users get, beside one lone run of 0.5.0? The target is 4 times as many.
2. Where does a lone run's time go?
3. Is a job back within 5 s of a kill in reverse under that load, and does no other job notice?

## The answers for 0.6.0
These are single runs of fb30c3d3 on 999 machines, with one more for the clients. All nodes were up within 42 s of the client's start, and 0.5.0's within 35, which includes the spread of their starts. One leader lasted throughout, and no link was called cut.

**A lone run took 302.1 s, and 0.5.0's 341.6.** [Its time](where-the-time-goes.md#a-thousand-machines-of-one-core-fb30c3d3) goes mostly to waiting.

### Eight users
Each submitted one full run, with seeds 1 to 4, and four ran at a time. **We ended the run after 615 s, in the second wave,** to keep within the machines' budget.

| seed | machines | seconds | what befell it |
|---|---|---|---|
| 2 | 295 | 445.6 | it gave back machines, moved once, and had a node killed |
| 3 | 236 | 458.2 | two moves. It no longer runs its band twice |
| 1 | 218 | 590.8 | a move and a kill. It had the lone run's digest |
| 4 | 234 | 50% done after 313 | it had the slowest machines, and gave up its turn after five minutes |
| 1, 2 and 3 | 233, 295 and 236 | 47, 43 and 37% done | the second wave |

Counting those parts, that is 4.77 gradients, or **28 an hour: 2.6 times 0.5.0's lone rate, for a target of 4.** The three finished jobs alone give 1.7. Seeds 2 and 3 ended once, so their digests had nothing to be compared with. The two kills cost about a minute of one unit, or 3%.

Of the 108,000 to 131,000 machine-seconds of a job, the kernel had 23,000 to 30,000, and waiting 73,000 to 98,000. The planner's unit is 201 to 229 machines, so a fifth job did not fit. [Smaller units gained nothing](between-nodes.md#machines-of-one-core) on 76 machines.

### Two kills in reverse, under that load
**The jobs were back after 32 and 37 s, for a target of 5.** No other job began an epoch for that.

| seconds since the kill, by the driver's log | the first | the second |
|---|---|---|
| the last epoch was assigned | 11.9 | 5.0 |
| all had loaded | 15.3 | 6.9 |
| had their coefficients and maps | 19.2 | 11.7 |
| had recorded a tape, and reversed a round | 29.0 | 20.3 |
| had redone 60 and 116 steps | 32.1, by its result | 37.4 |

- **The only spares are the machines that no job wanted.** The first kill's heir was one of those. It stood still for about 25 s as it fetched its blocks, and was marked down, so the job began a second epoch.
- **The leader's one core is short.** It renewed its lead over a second late five times, and took 0.9 to 2.3 s from each epoch's end to the next. It marked 12 nodes down in 15 minutes, of which we had killed two.
- **A unit of such machines takes about 7 steps a second in reverse,** so the tape and the steps since the last save took 13 and 26 s. Saves were 4.7 and 5.7 s apart on average, and at most 17.5 and 21.4.
- After nodes were marked down, the saved step that `status` showed trailed the one from which jobs went on by up to 400 steps.

### What stands in the way
A unit's machines wait for two thirds of their time, since each has two or three blocks and little to balance. At this waste, 4 times needs six units, and so a third less memory with no more recomputation.
To be back in 5 s, only the lost blocks could be replayed, on several sound spares. Neither was built.
