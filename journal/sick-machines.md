# A machine that answers but can't work must find that out itself

## The problem
The failure detector asked only whether a node answers. One hung disk held a job until it returned, one node without memory got 27 jobs
refused, and one that lost long packets was given job after job. `status` showed none of them.

## Options
| option | verdict |
|---|---|
| the leader blames the node on which jobs fail or wait | kept only for memory, where the job names the node. Waiting spreads, so the others look alike |
| mark such a node down | only for lost packets. A node with a hung disk computes well, and moving its blocks costs an epoch |
| **each node checks its disk, memory and etcd, and reports a defect while it lasts** | chosen. The cause is known where it is found, the leader hears nothing from a healthy cluster, and a node comes back by falling silent |

## Lost long packets took four tries
1. **Long probes for a node that has stopped a job.** That missed a driver whose assignment never came: it had stopped nothing, and its short
   probes passed. No job ended in 27 s.
2. **The same for such a driver.** Then we added the fault to the simulator's seeds, and 4 of the first 150 failed. A leader with it marked all
   others down for good. A job on such a node alone could never save. A job with short orders and long ghosts was refused.
3. **Each node sends a short and a long probe every 3 s,** and blames itself if only the short ones return, from two peers. All seeds
   passed, and real nodes did not: on TCP the short probe is stuck behind the last long one. Any bytes from the peer now count.
4. **etcd has the same hole.** If its leader loses long packets, its heartbeats keep the others from an election while no entry reaches them.
   Nothing was served until the fault ended, in two of two runs. A member that leads and gets nothing confirmed now ends itself.

After that, ten such faults on three nodes delayed a new job to 6 to 21 s, where it takes about 3.

## Other findings
- A restarted keeper loses its seat before another gets it. For a second three keepers were two, a cut fell between them, and the cluster stood
  for as long as it lasted. The seat is now offered every 50 ms, which shortens that window and does not close it: a split half a second after such a loss still left two of four seats on each side.
  No protocol serves with three of five keepers gone, so the fault was that the status showed five and no warning 0.1 s after the restart, and that the
  keepers needed two rounds of questions, 0.9 s, to notice. The view now tells them, and the status warns until the new member serves. Nine restarts and
  ten splits on 16 nodes then passed, six of the splits just after a restart.
- One disk whose reads failed while its writes worked held up a new job for 34 s. Each unreadable copy was fetched, written, read back, found unreadable
  and fetched again: about 1,100 lines of log a second. The read-back was an earlier fix for this fault. A copy now stays in doubt until a read succeeds, and such
  a disk is a defect. The log also showed copies that were listed without a file: a surplus copy had been removed while it was being written again.
  The simulator had missed both, since its disks never failed reads alone.
- Sixteen nodes in two halves, with a leader that reached both, found their cuts in 3 s, and a job still waited for 28 s: every copy of an input
  was in the other half. The leader now fetches such a piece. Placing the job near its pieces would fail once they are in both halves.
- Three nodes came back from a cut of 30 s. Their loss had counted as repeated faults, so the silence limit rose to 16 s, to outlast pauses that it could
  never outlast, and the next two faults went unanswered for 30 s.
- The simulator's failing disks found that a test write's file outlived a power cut, in 2 of 3,000 seeds. Three of the next 3,000 found that the store
  judged progress by the peer and not by the call: a read or a write could wait for ever on a sick node that answered other calls.
- A machine at a quarter of its speed cost 21 to 26% of a simulated minute. The move's price was guessed at 6% of an evaluation, from when
  checkpoints were rebuilt. At one tape it costs 10 to 13%, and a slow link 9 to 10%. Most of that is the 5 to 8 s until the rate shows it.
  Large blocks are priced higher, so that they do not move for a stall, and will cost more.
- After those fixes, five new seeds with each of the 45 kinds of fault passed, on 3, 5, 5, 7 and 16 nodes in network namespaces of one loaded machine:
  3,103 jobs and 220 recoveries. No other seed was tried.
