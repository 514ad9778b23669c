# Flips in real nodes, and four gaps that they and a reading showed

## The question
[The first campaign](flip-campaign.md) flipped bits in the simulator, between rounds, and did not trace its misses. A model that wrote none of the checks then tried real node processes, at any instant, fits too.

## The method
A preloaded library noted each live allocation of 512 bytes or more with its call stack. During each job on a lasting cluster of one or three nodes, a script stopped one node and flipped one of bits 40 to 51 of a word that looked like a double.
The allocation was drawn either by its size, or by first drawing a call stack, which gives a small table as much weight as the tape. The jobs had three or four blocks of 1,152 to 4,608 cells.

| drawn by | flips | same digest, no check failed | caught, right digest | wrong digest |
|---|---|---|---|---|
| size | 835 | 696 | 138 | 1 |
| call stack | 1,684 | 1,539 | 132 | 13 |

Not every caught flip would have mattered. 1,580 of the flips came before the changes below. No job was refused.

| the wrong ones hit | flips | what was done |
|---|---|---|
| a copy of the job's description | 8 | Mended later: [flips-1](bugs/flips-1.md) |
| the smoother's matrix (the one drawn by size) | 1 | mended |
| the wavefront's scratch, a round's seeds, the points of a screening, the sources' sums and a block's padded array after their last check | 1 each | [mended later](flips-in-transit.md) |

## What was mended
- **The smoother's matrix** was written by a brief op, so it had no parity through all the sweeps that read it. It is 8 of the smoother's 11 values for each cell. Writing it now ends a run of brief ops. What that costs was not measured; sealing after *every* such op [cost about 1% of a fit](resting-vectors.md).
- **The weights of the adjoint's rounding** came after the checks, and had none. A smaller weight rounds a tile's adjoint away, and keeps its parity while doing so. They now end with their own. This was found by reading: they are no doubles.
- **A save's pieces** are written one after another, and only registers' copies had a checksum from their making. A flip in a waiting adjoint would have been saved as sound, and used after any move. Every piece now has one. Also found by reading.
- **A sound neighbour was barred** if its recomputed state failed before the flipped block's did: 16 of 1,134 flips in the first campaign. A change in a node's own memory now outranks other failures, and the driver lets the other blocks run on until they stop.
  Seeds 100 to 199 of that campaign then blamed another machine in none of 480.
  A fixed wait was written first, but a node with many blocks may take longer than that for one round.

## What held
- 41 jobs on four nodes, with three flips and then a kill of the leader, ended with the right digest. Only the flipped machine was ever barred, and `cluster resume` brought it back.
- 104 runs with an archive got three flips, then SIGTERM, and were run again. All ended with the right digest.
- So did 144 gradients with a flip while they were paused for their cotangent.
- With the rounding, seeds 2000 to 2199 of `tests/combinations` raised no false alarm, nor did a gradient of two blocks of 128 x 128 x 64 cells.
