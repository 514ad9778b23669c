# A calm cluster of a thousand

## The problem
On 1,000 real one-core machines, 0.3.0 took 87 s and four leaders to start. A job's first 38 s went to four false alarms that two nodes
"can't reach each other". A node held 400 sockets, and a keeper 3,500. In that network a first packet to a peer that has been silent for
half a minute can take seconds, and the tunnels run on the node's one core.

## Reproducing it
`tests/sim/sim_tunnels` charges 0.13 ms a message and 7 ns a byte at both ends, which were measured. Two figures are guesses: 4 ms a
handshake, and a cold path's wait of up to 2 ms for each other path that is being opened. With them, untuned, the old code started under
three or four leaders. The simulated records are not slowed by a busy keeper, and the keepers' guards run in a model of their own, so the
87 s was not reproduced. It ran [on real machines](thousand-machines.md) only later.

## The causes, by reading the code
| cause | change |
|---|---|
| a node with no leader dialled up to three random nodes four times a second | it asks one relay, in a tree over the listed names |
| all nodes joined at once, and each repeat asked for the whole view | they take turns over 6 ms a node, and the lease is scaled by the listed nodes from the start |
| every node asked the keepers for the roster every 2 s | the same relays |
| the first keeper asked all unheard nodes every 50 ms | 64 at a time |
| the job's tree gave a first report one limit, where ghosts got three | three limits, for a child with no open link in a job of 128 nodes or more |
| the whole setup was sent to such a child five times a second | a large one is repeated less often |
| the store gave up a holder after 2 s, and then asked every member, over paths as cold | 10 s for an unheard member that is up; then the eight nearest, before all |
| TCP gave up after 3 s, though the limit of silence had grown to 5 s | it grows too |
| a keepalive came after 30 s, just when a path goes cold | 15 s |
| one node wrongly marked down had four keepers call all members, and the leader could then give way | only if it is still down at the next look |
| a slow probe of long packets dialled another random node twice a second | four fixed ones |
| idle links stayed for five minutes | beyond the latest 64, half a minute |

The changes were measured together, not one by one.

## Results
Simulated, 1,000 nodes, a limit of 1.5 s; four seeds before and three after. After the change, every cold path of the job also took up to 5 s.

| | before | after |
|---|---|---|
| until all know of all, s | 14.8 to 17.8 | 7.8 |
| leaders in the start; by the end of a job | 3 to 4; 5 to 7 | 1; 1 |
| nodes wrongly marked down | 0 to 8 | 0 |
| the median node's peers in the start; in a job | 47 to 50; 235 to 246 | 3; 44 to 45 |
| the job's epochs | 1, 3, 1, 1 | 1, 1, 1 |
| the job, s | 53 to 82 | 42 to 46 |
| 220 nodes with paths of up to 5 s: epochs; seconds | 4; 98 | 1; 32 |
| the guards' model: until all know the keepers, s | 7.2 to 7.3 | 8.7 (one seed) |
| the same: the busiest node's peers, and its messages in 15 idle seconds | 977 to 999; 6,300 to 9,900 | 34; 1,080 |

A machine that lost power was marked down after 3.8 s, which is the limit at that size. The job was back only after 25 s, which [was traced later](wide-jobs.md).

256 real processes on eight cores of a busy host, one run each:

| | 0.3.0 | after |
|---|---|---|
| `cluster up`, s | 18.4 | 5.5 |
| connections accepted until then | 15,076 | 1,401 |
| processor seconds until then: the median node; the busiest | 0.50; 3.2 | 0.06; 2.2 |
| sockets after a job: the median node; the most; the next four | 69; 594; 329 to 341 | 48; 292; 76 to 92 |

## The price
A cut that is there before a wide job begins, between a parent and child with no link, looks like a cold path. It is reported after three
limits instead of one. A node that restarts among 1,000 waits up to 5.6 s for its turn. The paced canvass costs a start about 1.5 s.

## What failed
- **Greetings.** Each node sent the leader a message every 20 s to keep its link. The test that no node's traffic grows with the cluster
  refused that. The link is now exempt from closing, and only the kernel's keepalives cross it, some 70 a second at the leader. Dropping these
  links was not tried: after a fault the leader probes all of a job's nodes, and would first need 1,000 handshakes.
- **Sparing the leader in the replicator** was dropped unrun. Repair counts copies at the ring's holders, and would never have been content. It is in the ring's order now.
- **Relays from 33 nodes on** changed the random draws of `DriftingSpeeds.DearMovesAreSoonGivenUp`, which has 33, and it gave 0.885 against its bound of 0.9.
  They begin at 65 now; 40 real nodes start in 1.6 s without them. That test's margin is thin.
  It hid no fault of the relays. Over 16 seeds the mean is 0.918 with them and 0.922 without, always in one move, and single seeds range from 0.83 to 1.01.
- The guards' model first seemed to need 14 to 17 s. Its client tries a random node ten times a second, and finds a keeper among 1,000 by luck.
