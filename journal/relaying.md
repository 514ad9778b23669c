# Relaying edges and corners

## The question
On 1,000 one-core machines the network took 65 s of a core, and the kernel 31. A node sent about 50 packets of ghosts in each exchange, of which 40 held only an edge or a corner.
Relaying those with the faces saves the packets, and adds two hops to a round. On 16 machines of 4 cores it lost. From how many saved packets does it pay on one core?
Our stand-in for such machines has a guessed price for a packet, so only real ones can say. 32 are enough for two blocks of 64^3 on each, with neighbours on all sides.

## The design
A message goes from block to block along x, y and z, and is never opened on its way. A block holds back its y faces until its x faces have come, and its z faces until its y faces have. Then all that is to go on leaves in those packets.

| option | verdict |
|---|---|
| the classical exchange, in which wider faces carry the edges | Not built. Its transpose sums on the way, so bits and receipts would change |
| a stop works out from the masks which edges are due | Not built. It would need its neighbours' view of sleep and of their caches. A stop waits only for its own faces, and what comes later goes on alone |
| a timer that gathers small messages | Not built. Every hop would wait for the timer or miss it |
| ask the source for any late edge, as before | Not built. Each stall would open 40 cold links on every node. A face that is sent again brings its edges, and a source is asked only after a second in which nothing else is lacking |

The packets have the same format, and any node passes on what is not for its own blocks. So nodes need not agree on whether to relay.

## On 32 machines of one core
They were shared virtual machines whose network runs through tunnels on that core. The ways took turns on the same nodes. Each job had one digest.

| job | saved packets an exchange, about | direct, seconds | relayed | relayed in reverse only |
|---|---|---|---|---|
| 256^3 in 4 x 4 x 4 blocks, 2,000 steps | 14 | 48.4, 39.3, 40.9 | **33.3, 32.2, 33.5** | 42.4, 48.2 |
| its moves | | 2, 1, 2 | 0, 0, 1 | 2, 2 |
| a node's packets, in thousands | | 45, 40, 44 | 21, 20, 22 | 39, 45 |
| the seconds of its event thread, disks and tunnels | | 12.1, 10.5, 11.0 | 7.0, 6.9, 7.1 | 10.8, 12.7 |
| 192^3 in 3 x 3 x 3, one to a node, 1,200 steps | 7.7 | 14.9, 13.4, 11.3 | 13.4, 12.3, 12.4 | |

The run of 48.4 s was the cluster's first. The medians give **1.23**. Part of that is moves, of 1 to 4 s each: the leader seems to take a node for slow when its network has much of its core. The two runs with one move each give 1.17.
A packet cost about 0.16 ms. Relaying added 12% to the ghosts' bytes.

On 16 machines of 4 cores a forward job saved 14 of 49 thousand packets, and took 28.8 s for 26.5. A second pair, with a move in each, took 36.4 for 34.1.

## The choice
A node relays if that saves the job's mean node 8 packets an exchange for each thread, which is where the second job broke even. We had guessed 16.
We had also expected the reverse pass alone to be best, since recomputation hides its hops. Those runs moved twice each, and show no gain.

On [128 machines of 4 cores](sixteen-and-128.md) the two ways took the same time. 1,000 of one core, which save about 35, were not run.
