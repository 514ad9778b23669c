# Neighbours judge a link, and a node judges its own disk

## The problem
Only slow threads were noticed. A slow link leaves every node of a job idle, so no rate shows it, and one slow disk held up every save.
No fixed threshold can work: a healthy round takes 0.26 s on some of our machines. Nor may the leader's traffic grow with the cluster.

## Options
Only the last was built.

| option | why not |
|---|---|
| blame the node that others wait for | waiting spreads, and the slow node waits for its ghosts as much as they do |
| time the heartbeats | short messages overtake long ones on a link, and a cap on bytes hardly delays them |
| every node reports its rates to the leader | a message a second from each of 1,000 nodes |
| peers echo a message twice a second, and a node speaks up only if a comparison fails | chosen |

A node with a slow link sees all its peers alike, so two neighbours must name it. The leader needs the harm too, to weigh a move. It
takes the busy share of the job's busiest node: if even that one is idle half the time, the job is at half its pace.

In the simulator, with a gradient of 77 s on nine machines: messages delayed by 0.3 s cost 11 s, and a disk that takes 2 s or more for
a write costs under 1 s. With 1% loss, 5 ms of jitter, and all links, disks and threads slow, nobody is blamed.

## What failed
- A slow link first counted like slow threads, so the node kept one of its three blocks. Latency does not fall with the blocks, and the
  job took 127 s. It now loses all of them.
- The best of each link's last three trips was compared with the median of the same. When all links turned slow at once, the first to
  fill its three was blamed. The median is now of the latest trips.
- The simulator's pieces are tiny, and hid three faults. Nine real nodes in network namespaces, one capped at 20 Mbit/s by `tc`, showed
  them. The blame was right, 1.6 to 3.3 s after the cap in four runs, but the job did not end within 120 s:

  | fault | remedy |
  |---|---|
  | the move waited its whole 10 s for a save that had to cross the link | it does not wait (399266a) |
  | the moved block loaded from the slow node, for over 80 s | slow holders are read last (6d87c0a) |
  | the verdict ran out, and the result waited over 30 s for a copy on that node | a store that is six times later than usual is passed over (6d87c0a) |

  With the first two, the block had moved 4.3 s after the cap, the job was back 2.0 s later, and the digest was the undisturbed one. That
  run ended before its verdict ran out, so the third has only unit tests. The host's load changed too much to compare whole times.
- The third remedy at first guessed 20 MB/s for a store with no history, and so sent a piece twice on a network that was slow everywhere.
  It now waits for a history.

**Left open.** A node whose link is slow from the start, and that never holds a block, is taken as usual by the node that stores on it.
A job on two nodes has no second witness. A slow disk has been tried only in the simulator.
