# Fewer packets

## The questions
On small virtual machines [a packet costs 0.19 ms and a byte 8 ns](rounds.md), on the cores that compute. The aim was half that cost. **It fell by a quarter on 8 machines, and by a seventh on 17.**
One host can count packets, but can't price them: its network is loopback, and nothing takes its cores away. So these needed `bench larchmont --shape 512 512 256` on 8 machines of 4 cores, and on 17.

1. Does it pay to hold a block's ghosts back until they can share a packet with the next block's? For how long?
2. What do bare acknowledgements cost, and can they ride on the ghosts?
3. What does a save cost a job whose cores are all busy? See [rarer saves](rarer-saves.md).
4. Do cores that stay awake pay there? See [awake cores](awake-cores.md).
5. What do the changes that follow gain together, in whole runs that take turns with the build before them?
6. With awake cores, do finer cuts of a block or another order of tasks gain? And how far is the whole release from 0.5.0?

## How we measured
Whole runs differ by 15%. So a trial build (2c5fe276 to a796365d) changed its policy every 0.7 s, by the machines' common clock, in a shuffled order.
A figure is a policy's, over the mean of the nine turns around it. The machines were shared Zen 4 and Zen 5 guests, whose network runs through tunnels on their own cores. The job has 50 blocks.

## What a round passes through
| hand-over | locks | before | now |
|---|---|---|---|
| a task ends, and wakes the event thread | its block's, the event queue's; now the outbox's too | for each block | 0.6 times as often on 8 machines, and 0.8 on 17 |
| the event thread writes to a peer | none | for each block and peer | 0.5 and 0.75 |
| the tunnels' threads, at both ends | not ours | for each packet | 0.75 and 0.8 |
| the peer's event thread hands the ghosts over | the block's, the pool's, the queue's | wakes a compute thread | that thread is mostly polling |
| threads join the block's pipelines | the pool's, the pipeline's | wakes up to three | likewise |

A node's threads went to sleep 124,000 times in a gradient on 8 machines, and now do 87,000 times. No thread was taken out of the chain. [Sending and waking are 1% of it](rounds-again.md), and a profile of the event thread was flat: 41% in the system, 26% in TLS and 11% in copies.

## The options
These ran without saves. Pairs are for the forward and the reverse pass. The network's time is that of the event thread and the tunnels, for each byte.

| on 8 machines, one run | writes for 10^9 cell-steps | packets | the network's time | speed, within 0.05 |
|---|---|---|---|---|
| each block sends by itself | 1,490; 1,260 | 1.15; 1.20 | 1.07; 1.17 | 1.05; 0.98 |
| a message waits for the blocks that have their ghosts | 630; 710 | 1.10; 0.94 | 1.12; 0.95 | 0.91; 1.01 |
| and acknowledgements wait for data | 650; 740 | 0.92; 0.98 | 0.95; 0.98 | 1.02; 1.04 |
| **and a long write leaves no short packets** | 650; 730 | 0.93; 0.96 | 0.93; 0.99 | 1.07; 0.93 |
| and a message waits for the blocks that lack ghosts too | 420; 610 | 0.86; 0.93 | 0.91; 0.94 | 1.01; 1.04 |

| on 17, two runs | writes | the network's time | speed, within 0.04 |
|---|---|---|---|
| each block sends by itself | 2,850; 1,330 | 1.06; 1.07 | 1.00; 1.03 |
| a message waits only while its own target must wait anyway | 2,270; 1,080 | 0.98; 1.00 | 1.02; 1.00 |
| **as chosen above** | 2,130; 950 | 0.99; 1.02 | 0.96; 1.01 |
| waiting for all blocks | 1,520; 790 | 0.97; 1.01 | 0.97; 0.97 |
| that, with the two changes to TCP | 1,500; 770 | 0.91; 0.95 | 0.99; 1.04 |

- **Gathering saves about 14% of the network's time on 8 machines, and 6% on 17. No policy changed the speed by more than its noise.**
- The two changes to TCP save about 5% together, by the last two rows. The runs can't tell them apart.
- Waiting for all blocks comes nearest to one packet for each peer. But then a node's messages wait for other nodes, and we could not show that two lanes never wait for each other. It was dropped for 4% of the network's time.
- 256 KiB leave at once, so that a dense job's large faces still travel while its other blocks compute.
- Gathered packets compete with [relaying](relaying.md), which sends each block's own. So its rule now counts a node's peers, and not each block's. That was not timed.

**We had guessed that packets were over half of the cost. Bytes are.** With its share of the packets, a byte of ghosts takes about 20 ns at the two ends, and a saved byte 11.

## Together
With awake cores and rarer saves, against the build before them. Each turn had new nodes, and all runs had one digest. A star marks a run that moved once.

| | before | after | by the medians |
|---|---|---|---|
| seconds on 8 machines | 116.4, 130.6, 132.5* | 115.3, 113.8, 116.3 | **1.13** times as fast |
| on 17, a first job | 82.0*, 95.4*, 78.3 | 80.2, 78.2, 79.9 | **1.03** |
| a later job | 79.6*, 72.3, 80.9* | 66.5, 66.9, 67.7 | **1.19** |
| a node's thousands of packets, on 8 | 204, 214, 228 | 152, 158, 165 | 0.74 |
| on 17 | 114, 106, 106 | 88, 87, 89 | 0.83 |
| the seconds of its event thread and of all other processes, on 8 | 77, 86, 92 | 63, 66, 71 | 0.76 |
| on 17 | 41, 40, 40 | 35, 32, 35 | 0.86 |

The worst pairs gave 1.01, 0.98 and 1.08. Five of the nine runs before moved, and none after, so a part of the gain is moves that were not made.

## Cuts and orders, once more
With awake cores and the new kernel, these took turns on Zen 4 guests: four runs on 16 machines, and three on 8. A figure is the speed against the first row, forward and in reverse, within about 0.03.

| | on 16 | on 8 |
|---|---|---|
| as it is | 1; 1 | 1; 1 |
| the heaviest block of a round first | 1.11; 1.01 | 1.01; 1.01 |
| a block is cut for twice its share of the threads | 1.06; 0.97 | 1.00; 0.99 |
| both | 1.10; 0.96 | 1.03; 0.97 |
| the heaviest first, cut for three times its share, and threads help before they begin another | 1.09; 0.95 | 1.00; 0.88 |
| 50 KB leave at once, in place of 256 KiB | 1.04; 0.96 | 1.05; 1.02 |

None was kept. Every forward figure on 16 is above 1, so the first row was probably unlucky there. The heaviest block first never lost, and is worth another trial.

## Against 0.5.0
These are first jobs on those same guests, in turns, at 17052219. There was time for only two turns of each. Each build had one digest.

| | 0.5.0 | now | the kernel's thread-seconds |
|---|---|---|---|
| on 8 machines | 183.9, 142.1 | 156.6, 154.9 | 2,110 and 2,010; now 2,320 and 2,300 |
| on 17 | 149.7, 164.0 | 97.4, 105.5 | 2,150 and 2,070; now 2,510 and 2,520 |

That is 1.54 and 1.55 times on 17, for an aim of 1.6. But 0.5.0 moved in both runs there, ended on 13 machines, and took twice its time of a calm day. On 8 the pairs disagree: 1.17 and 0.92.
**The new kernel took 10 to 20% longer on these machines.**

**A spare ran out of memory** in the trial above: it had computed two jobs, and reached 16 GB while it stood by for the third. We did not reproduce that. A spare released freed memory only once, before it began to touch 10 GB,
and so kept whatever was freed later, as by the last task of an earlier warming. It now releases before each touch.

## The floor, and what was not built
A node of 8 still sends 4 GB, which are 67,000 full packets and half as many acknowledgements. So two thirds of its packets can go only with their bytes.

| option | why not |
|---|---|
| rounds of 8 steps | On 17 machines they took 87.9 and 74.9 s around a run of 78.2 in rounds of 4. They sent 26 to 27 GB of ghosts for 19, and waited as long |
| a better codec for ghosts | [Earlier trials](fitted-predictor.md) leave it at most a fifth of their bytes. That is under 2% of a node's time, less its own |
| placing for fewer bytes | The placer's price for a ghost is about what we measured, so it already trades them against balance |
| less packing | It is 6% of a run on 8 machines, and [waits for memory](packing.md). It is unchanged |
| decoding each message as it comes | By the earlier traces it would take at most 2 ms off a forward round of 26 |
