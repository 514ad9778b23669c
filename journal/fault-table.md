# Saves cost network bytes, and repeated deaths found three faults

## The problem
Most of the targets for faults had only been met in the simulator, whose saves take no time. We measured them on 32 virtual machines of 4 cores
and a spare, with `bench/faults.py`: 1,024 x 512 x 256 cells in 128 blocks, 4,000 steps. [The manual](../docs/performance.md#faults) has the last figures.
Every result had one digest and one receipt. One job was rightly refused, when we left the second way below switched on and killed a node.

## What a save costs
Whole runs differ by 5% or more, and take two minutes. So a temporary build logged each round, and changed its way of saving every 8 s. The figure is the
time that the rounds lost while one save of about 80 MB a node was written, against the same rounds of a run without saves.

| way | forward, s | reverse, s | saves |
|---|---|---|---|
| as it was | 0.36 | 0.35 | 50 |
| coded, but only 8 bytes sent and written | 0.06 | 0.05 | 30 |
| sent, but not written | 0.42 | 0.28 | 10 |
| as few chunks on their way as keep the queues empty, after LEDBAT (204e88d) | 0.29 | 0.51 | 18 |
| direct writes, which alone take 0.2 ns a byte for 0.5 | 0.21 | 0.23 | 9 |
| direct writes, and a block's pieces side by side (ec11282) | 0.59 | 0.51 | 17 |
| direct writes and the narrow window; the same on idle threads | 0.35; 0.37 | 0.46; 0.40 | 12; 20 |

Rows with few saves are within the noise, and direct writes can't gain more than no writes. So the cost is the bytes on the network, about 4 ms for each MB.
We had expected queues, and then disks. Nothing in this table was kept.

The bytes code no better: 31 bits for a state's value, 50 for an adjoint's and 41 for a gradient's. Checkpoints were 31 GB of 72, since the job kept room for a fifth
block on each node, which halved its segments. With a spare it no longer does (06b5814). That saved 14 GB. Runs took 115 s against 100 without saves before it, and
112 against 104 after.

**The slowest holder set a save's time.** The median block's pieces were written in 0.5 s, and the last in 1.9. Holders were drawn by hash, so some node
always took twice its share. A node's blocks now take turns exactly. The mean save then took 1.07 s for 1.34, and so the pacer ordered 40 where it had
ordered 33: 78 GB, and 116 and 122 s against 104 and 105, of which 3.8 were a recovery.
So saves cost **11 to 21%, where the target is 8%**, and the gain has gone into closer saves. We kept that, since it loses less work to a fault.

The shares below are against the calm run of 116 s.

## One fault
Before that last change, faults in reverse took 9.2, 9.9, 6.8 and 6.3 s, and after it 5.2, 7.9 and 4.7. The targets are 5 s, and 8 at worst. For a silent node, 2.1 s go to
finding it, 0.7 to loading, 2 to the tape and up to 4 to lost work. A fold comes only every 3 s on these machines, so rolling back can't reach 5 s for a silence.
Survivors that wait and keep what they sent would save the lost work only on their own side, and were not built.

Those are a client's figures. A recovery's own `seconds` are 0.7 to 2.6 too few if the leader was lost, since the next one does not know how far the job had come.

The job is also slower for a while afterwards: four faults that took 25 s made a run 34 s longer. We suspect the repair of the lost copies, and the ghosts that heirs have not cached.

## A death every 10 s
In the simulator each costs under 4.3 s. Here the forward pass took them at 2 to 4.5 s each, and the reverse pass stood at one step for four minutes.

| cause | remedy |
|---|---|
| A new epoch has timed no save, so the pacer took saves to be free, and chose one between folds. That is twice the size, and took 4 s | it uses the plan's guess |
| What an epoch wrote after its last save was freed only by the next save. So the disks filled, and then no save could succeed | it is garbage once the epoch has ended |
| With both mended it still stood: the first rate after a recovery is low, and a fold seemed far off | it waits for a fold as long as a calm job does |
| Once a lost node was back, its heir read all from it alone: 5.4 s for 240 MB, where four holders took 1.9. We don't know why one link was so slow | second copies are read first |

After an epoch that saved nothing, the first save waits for no fold. The job now ends, in 333 s with 33 deaths: **188% more, where the target is 75%**.
In the reverse pass an epoch has time for about one fold and its save, and the job still stood for up to 27 s. A pause of 10 s in every 20 cost **57%, where the target is 35%**: 7.3 s for each.

A death every 6 s was not run. In reverse it takes over 3.5 s to step again and over 2 s to save between folds, so we expect the job to stand still here.

## A straggler
A move was priced at 8 s, from when checkpoints were rebuilt; it is now 4. It also waited for a save that the straggler was slow to reach. It now goes at once if the last save
is recent and all the node's blocks go. Going at once in every case cost a simulated job 33%: the rate was still falling, so the node kept a block. Taking all its blocks
instead left it unmeasured, and the job moved to and fro.

On the 32 machines one at a quarter of its speed cost 15%. It was left after 46 s, as the reverse pass began; we did not trace why so late.

## Not measured
A slow disk or link, and the lab's day, were not run again on real machines, and no row was run three times. Once, as a job began, two sound machines were found
unable to reach each other, which cost 3.8 s. We don't know whether the network was to blame.
