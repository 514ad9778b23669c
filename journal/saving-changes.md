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

## A second look, for a thousand machines

With blocks of 64³ cells and a save at every fold, a block saves 68 MB. So we expected 2,048 of them to save at most 140 GB, where 0.3.0 sent 995. That forgot the saves between folds, which were most of the bytes [on real machines](thousand-machines.md). At 7 ns a byte at each end, 140 GB are 2 s of a one-core node.
In a profile of such blocks on four local nodes, the check of the parities had 1.7% of all samples, the codec with its copies and the gradient's hash 1.4%, and all checksums together 0.24%.
**So no copy or hash was worth removing, and the bytes are still 0.45 of 0.3.0's at the same steps.** We looked for the missing third on new dumps:

| bits a value, with the best orders for each tile | state: v, h | adjoint: v, h | gradient's change |
|---|---|---|---|
| as now | 28.3, 18.9 | 18.4, 16.7 | 15.9 |
| differences along z too, and a width for each lane | 26.5, 18.9 | 16.8, 15.6 | 14.5 |
| the same, with each value at its length plus 1.3 bits | 24.4, 17.3 | 15.5, 14.8 | 13.7 |

Behind the front, 28 bits of the voltage and 35 of the gate are left after third differences along all axes, so no spatial guess can remove them. None of these was built:

| option | of the bytes, by estimate | why not |
|---|---|---|
| the second or third codec above | 6 to 12% | At most 0.2 s of such a node, less their own time. Where bytes are cheap they only cost |
| a checkpoint's gate as a multiple of the last one's, which it is on the plateau | 10% | An heir would have to read a chain of checkpoints before its first step |
| saving only every second checkpoint | 15% | After any move or fault, the rest of the reverse pass would recompute half as much again |
| a coarser grain for the state on the plateau, where the adjoint is 2^-20 to 2^-50 of the front's | up to 15%, and more of the forward ghosts | It changes the numerics, and needs its own bound for signals and traces. It is the one lead that would also save time |

## Keeping saves out of the ghosts' way

On one connection ghosts already overtake pieces. But a node's four blocks each had 4 MiB under way to another holder, and all of that queues in the machine's one link.
A checkpoint is now pulled with two chunks under way, and one more for each 25 ms of the quickest round trip. What a block waits for is pulled as before.

| simulated: four pieces of 16 MiB, at 100 MB/s | a ghost's longest wait, ms | the save, s |
|---|---|---|
| a round trip of 2 ms: before; after | 162; 41 | 0.72; 0.72 |
| of 20 ms | 147; 42 | 0.76; 0.77 |
| of 80 ms | 96; 65 | 0.94; 1.01 |

Our first try allowed a chunk for each 8 ms, and gave 78 ms: the quickest trip includes the chunks' own queue.
