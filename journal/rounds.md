# What lies between two rounds

## The questions
On [sixteen machines](sixteen-machines.md) a round took 20 ms while the front was thin, though a round trip takes 2 ms. The timeline's buckets are too wide to say why.
One host can't say either, since its network is loopback, and the costs in our stand-in for those machines were guessed.

1. Which chain of tasks and messages sets a round's length there? That needs the same job on 16 machines of 4 cores.
2. What do a message and a byte cost there, in time and in processor time, and does TCP's congestion control matter?

The first trace showed that a machine's whole network stops for 20 to 45 ms, over and over, early in a gradient. That leaves two more, for the same cluster:

3. Do first touches of memory cause those stops, and how can memory be touched without them?
4. Do the network's threads get their cores sooner, and heavy blocks their helpers, under another policy?

## How we measured
A trial build noted each task's start and end, each packing, and each packet's sending and arrival. The clocks were aligned by each pair's quickest packets.
From the job's last task we followed what had woken each task back to the start. The job was `bench larchmont --shape 512 512 256 --blocks 4 4 4` at 48e2bcca, on shared virtual Zen 5 machines.

## The chain that sets the pace
| seconds, in a run of 77 | forward | reverse |
|---|---|---|
| the kernel and saving | 13.4 | 39.0 |
| packing and unpacking | 4.2 | 7.1 |
| from a task's end to the next one's start | 8.9 | 3.4 |
| of that, in 178 gaps over 10 ms | 5.8 | |

- **A forward round is one task and one hop.** The task has 20 to 30 ms of work, and gets 1.3 to 1.7 threads. The median hop takes 4.5 ms, where the median packet takes 1.7: a round waits for the slowest of hundreds.
- **In reverse the chain hardly leaves its node.** One heavy block runs without a pause on a machine that is full: 3.4 of its 4 threads are in tasks, and the network has half a core. Only less work or a better balance helps there.
- A task that is ready waits for a thread for under 1 s in all. No reduction or credit is on the path.

## What the network costs
A node sent 2.3 GB in 128,000 packets, of which 49,000 began a delivery of ghosts. Its event thread and disks took 14 s of a core, and the tunnels 29, beside 130 for the kernel.
Two jobs of different mixes give **0.19 ms a packet and 8 ns a byte,** both ends included. A bare exchange over TCP cost 0.11 to 0.15 ms for a short message on the calmest machine, and 5 to 7 ns a byte. So most of the price is the machines'.

## First touches stop the network
The long gaps hit all links of one machine at once, and were rare in forward jobs, which have no tape. Meanwhile an idle thread touches 4 to 5 GB of tape, which takes it 10 to 16 s.
In 113 of 127 such gaps that machine was touching for most of the time, where the others touched for half of it. Its touches took their usual 5 to 7 ms for a huge page.
We guessed that a packet's four threads wait for the toucher's core in turn, so that a rest between touches would help. But neither a toucher on an idle machine, nor a model with a chain of threads on one host, showed such gaps. So no rest was built, and **a first job still has them.**

We had believed that only a first job pays this. **A later job touched again for 4 to 9 s, and so did an epoch after a move.** Freed arrays were reused only at their exact size, and a miss released spare ones from the smallest up, at last the whole tape.
Now an array within a factor of two is resized with `mremap`, and a small miss takes only its own size from a large spare.

| a later job on one-core machines | huge pages touched by a node | its compute thread, seconds |
|---|---|---|
| exact sizes only, one run | 467 | 10.9 |
| about the same size, three runs | 196, 189, 162 | 10.1, 10.0, 10.1 |

A first job also took 480,000 faults of small pages, since the heap's new strides were prepared only once a second. That now follows each task. Neither change was timed on 16 machines.

## What gained nothing
The policies took turns every 0.3 to 0.6 s within one job. A figure is the rounds done under a policy, over the mean around them, and is good to about 0.04.

| policy | a gradient's forward pass | its reverse pass | three forward jobs |
|---|---|---|---|
| polling for 3 ms (kept); 0.3; 0.02 | 1.06; 0.94; 1.01 | 1.01; 1.00; 0.97 | |
| BBR (the machines' own); Reno; Cubic | 0.99; 1.02; 0.95 | 1.05; 0.98; 0.97 | |
| compute threads at nice 5 (kept) | 1.05 | 1.01 | 1.03 |
| pinned to their cores | 1.02 | 1.01 | 1.04 |
| with long time slices, and short ones for the event thread | 1.02 | 0.94 | 0.99 |
| at nice 19; `SCHED_IDLE` | 1.01; 0.91 | 1.07; 0.95 | 1.00; 0.94 |
| a block is cut for its share of the threads (kept) | 0.96 | 0.98 | 1.00 |
| for twice its share | 1.09 | 1.06 | 1.00 |
| threads help before they begin a task; with twice the share | 0.98; 1.01 | 0.95; 1.03 | 0.99; 1.01 |
| two blocks at a time, on all threads | 0.96 | 1.00 | 1.01 |

Cutting for twice the share is worth another trial: it led in one gradient, and not in the forward jobs. On one core the priorities and slices gained nothing either.

`MSG_MORE` between the turns of a long write saved 1% of the packets, and was dropped. Rounds of 8 steps sent 41% more bytes in as many packets, and took 25.1 s for 26.5 in one forward job.
Two nodes that dialled each other at once each sent on the other's link, so no acknowledgement rode on data. That was 3 of one node's 15 peers, and they now use one link.
