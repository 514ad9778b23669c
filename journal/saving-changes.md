# Saves that write only what has changed

## Where the bytes went

`bench larchmont --shape 256 128 64 --blocks 2 1 1 --nodes 2 --threads 1 --round-steps 4 --save-every 128` saves at every fold: 31 times in each pass. Bytes repeat exactly. Release 0.3.0 wrote 1,130 MB, and the aim was 0.3 of that.

| MB | with [rounding](rounding.md) | now |
|---|---|---|
| partial gradients, and their finished tiles | 407 | 140 |
| checkpoints | 150 | 150 |
| adjoints | 140 | 140 |
| samples, with the band's tables | 68 | 28 |
| results | 50 | 50 |
| **all** | **815** | **509**, or 0.45 of 0.3.0's |

We had expected to find checkpoints written twice. They were not: a forward save at a segment's end already uses that checkpoint as its state.
But a tile's gradient was written whole in each of about 16 saves, and a sample in about four.

## What was built

- **A chunk holds what is new since the last one.** Chunks still have names that follow from the job, so the driver needs no history. If a save writes several, the first has everything. If one is given up, the next starts from zero. For samples that gains 40 MB.
- **The gradient is coded against the sum of the earlier chunks,** which the codec takes as a guess. So it loses nothing, whatever the values. That costs a copy of the gradient, 20 MiB a block, which the footprint does not count apart from its room for saves.
- **The gradient is rounded after each fold,** where the adjoint is, to 2^-50 of the root mean square of that field in that block. So a field that hardly matters keeps its own scale, which an absolute grain would not give it.
  The last two gain 267 MB together. We did not run them apart.

A recovery now reads the whole chain: at the end of this job 70 MB a block, where it read about 20. The chain stops growing at six times the gradient's size. That time was not measured on real machines.

## Why not 0.3

We tried codecs on dumps of one block, in NumPy.

| bits a value | state: v, h | adjoint: v, h |
|---|---|---|
| steps of the lattice | 42.3, 28.6 | 31.1, 28.4 |
| differences along x and y, as now | 28.1, 17.8 | 21.1, 19.3 |
| and along z | 28.1, 18.1 | 21.0, 19.3 |
| and a code for each value, at its length plus two bits | 24.8, 17.2 | 18.3, 17.6 |

So a slower codec would gain a tenth. A gradient's grain of 2^-46 would gain 14% of its part, for sixteen times the error. With both, saves would be 0.40.
The rest needs coarser grains for the state and the adjoint, or fewer saves for the same steps, as a faster run has at the same interval.

A save between two folds still holds the accumulators, uncoded. In rounds of eight with a save every 128 steps they were 624 of 1,590 MB. The default pace avoids such saves where folds come often enough.

## Why saving took longer than in 0.3.0

In that job saving took 0.84 thread-seconds in 0.3.0, and 2.3 after the checks for flipped bits came. Before a save counts, a block reads all its guarded arrays, about 270 MB in reverse, to save 7.
In a profile of a like job their parity had 4.3% of all samples, and the codec with its lattice 1.0%. The check can't be left out: if the node then died, a flipped bit would live on in its save.

**So fewer bytes did not make saving quicker:** in turns on a quiet AVX2 machine it took 14.7, 12.9 and 14.8 thread-seconds before and 16.3, 14.2 and 12.5 after. Rounding costs about 0.3% of a run, with or without saves.
Parities for each tile would let a save check only the awake ones. That was not built.
