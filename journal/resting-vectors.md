# Resting vectors are checked after they are used

## The problem
The passes guard their own arrays. But a block also holds its inputs, the finished beats' maps, the gradient's sum over beats, and a fit's fields and history: its *registers*.
Some rest for the whole of a fit, which is far longer than any state does. A bit that flipped there was used, saved, and hashed into the digest as if it were right.

## The design
`fit::Registers` notes which registers a stage reads and writes. A written one gets its parity when it is *sealed*. A read one is checked when the stage ends, before a save is handed over, and before a reverse pass begins.
Checking after the use, and not before it, leaves no gap between the two, and reads each register once in a stage however many ops use it.

- A flip may look like bad input, such as a region that does not exist. So the registers are checked before any job is refused.
- A register's copy waits in memory until it is hashed for the disks. It now carries a checksum from its making, and is not written unless that still holds.
- A register that is never used again is never checked. Its flip changes nothing.

## What it costs
These are shares of all processor time, from `perf` on `adhex bench larchmont --nodes 1 --threads 1`, less the share of a build that skips the registers' parities. The fits end after one or two iterations, so what a fit does once weighs heavily in them.

| | fit, 64 x 64 x 32 | fit, 128 x 128 x 48 | gradient, 128 x 128 x 48 |
|---|---|---|---|
| XXH3, sealed after each op but the smoother's sweeps (one run) | 1.8% | | under 0.1% |
| parity in its place (three runs) | 1.4 to 1.6% | 1.9 to 2.0% | |
| **parity, sealed after each run of brief ops** (three runs) | **0.4 to 0.7%** | **0.7 to 0.8%** | **0.1%** |

The first guess was that the hash was slow, but parity gained little: the time goes to reading memory. A count by name then showed that two fifths of all bytes were of the trust's work vectors, which some 300 small ops rewrite in a row.
Those never rest, so a run of such ops is now sealed once. A flip in a vector that such a run has just written is missed until the run ends.

Checking every register at every stage was not built. A fit holds dozens, and has many short stages in each iteration.

## Tests
`RegisterFlips` and `CoarseFit.NoFlippedBitOfEitherGridsRegistersReachesItsResult` flip one bit in each of 706 runs. Half of them then go on from the next save, to see that no flip was saved. All must end with the undisturbed digest.
