# What a save weighs, and planning for it

## The problem
At dd6227b the Larchmont run saved 269 GB, 7 to 15 s apart. Saves should be 3 s apart, on machines whose disks write 150 MB/s and hold
8 GiB. Checkpoints were then coded and cut to the awake tiles. Three things were left.

## The plan still counted dense checkpoints
We printed the full run's schedule for 128 nodes, each with 11 GiB of memory and 7.3 GiB of disk. These are the forward rounds that a block
computes for 1,000 rounds of the run, so 2,000 is one recomputation.

| | dense plan | counting on the band (899d940) |
|---|---|---|
| a gradient, 4 blocks a node | 2,520 | 1,992 |
| with 5 blocks on one node | 2,664 | 1,992 |
| a fit | 2,792 | 1,992 |
| with 5 blocks on one node | 4,136 | 1,992 |

No stand-in on one machine shows this, since its disk is large. A tile is awake for about 48 ms of the 100, and codes to half, so a block's
checkpoints take about a quarter of the dense size. The plan counts on 0.4. The disks' count also took in the inputs and a fit's saved
vectors, which were already on the disks whose free space it started from.

That size is a guess, and memory is a promise, so there must be a way out.

| way out | why not |
|---|---|
| drop the checkpoint | all blocks must follow one schedule |
| read it back from the store | there may be no saves, or none yet |
| run the beat again, as for a failed premise | it throws away a forward pass, and has no answer to a checkpoint stored in reverse |
| **a new epoch from the last save, planned densely** | chosen: a recovery already plans anew for less memory |

Only the last was built. The guess is used only where the dense plan recomputes more, and only with slots for 0.7 of the segments, since a
few slots might all fall in the rounds in which a block is awake.

**A wrong guess.** We first took the share to be 40 ms over the run's length. A test of 320 ms outgrew its plan: its tiles were awake for
97% of the run, since a tile freezes only if its plateau outlasts the run. The share is now used from 80 to 160 ms. Longer runs are planned
densely, and so is the tape in every run, so a job that is short of memory can still recompute more than it needs to.

## Each reverse save held the whole gradient
A tile's gradient is zero until the reverse pass meets it, and final after the fold below the round in which it woke. Final tiles are now
written once, in about 15 chunks, and a save holds those in between (9eef48c). On 160 x 128 x 64 cells, 3,200 steps and a save every 256:

| | MiB of saves |
|---|---|
| the whole gradient (04c6b12) | 479 |
| with the vector codec, which has one width for 16 values (8ddf1a0) | 487 |
| final tiles once (9eef48c, whose rule also keeps 5% fewer ghosts awake) | 387 |

We had hoped for more. But in so short a run half the tiles are awake at a time, and the checkpoints do not shrink. The scheme trusts the kernel never to
touch a finished tile, so a save has a hash of the whole gradient, and a restore that does not reproduce it gives no result. A fold may add +0
to a finished -0, so the hash and the result drop the sign of a zero.

Coding a field takes about 1.1 ns a value each way, in slabs that idle threads share. Saving took 0.7% of the threads' time in that run.
Coding the crossings, by differences, took it from 387 to 375 MiB. The accumulators of a save between two folds are still not coded.

**A better guess does not exist here.** On 9 million values of that run's kind, checkpoints, adjoints and gradients together, differences of
order 1 and 2 in x and y give 38.0 bits a value. Orders (2, 2, 0) give 37.9, (3, 3, 0) 38.4, (2, 2, 2) 38.3 and (4, 4, 4) 40.2. The checkpoints of a
block of 128 x 128 x 64 that the front crosses came to 312 MiB, 0.31 of their dense size, and are most of what is saved. Segments of 32
rounds would halve that, but their tape would not fit once a node had taken over a fifth block.

## One holder took a node's whole save
A rehearsal on 128 machines took 62 and 66 s when each sent its saves to one other, on a connection that might carry ghosts, and 45 and 49 s
with four holders. A saved step's pieces now take turns among their node's four successors in the ring, and ghosts have turns of 512 KiB on
a connection to a piece's 64. Each node still takes as much as it makes. The price is four fatal pairs for a node in place of one. That costs
only time, so a fit's vectors and results keep the single successor. We have not timed this on real machines.

## The job's end waited for the disks
On 16 machines a gradient ended 6 s after its last round. A save took 2.2 s to write there, and the result, 100 MB a node, queued behind the
last one. A save that ends after its beat is never recorded, so none is ordered now within 1.5 times that of the end. The maps, a third of the
result, are written as the last reverse pass begins. The gradient's chunks can't serve as the result, since the ghosts' parts have yet to be
added to them. We have not timed this on real machines.

## Names by content
A save names its pieces by job, epoch, save and a random nonce. Their hashes would add 8 bytes for each block and item to every record,
about 350 KB for the Larchmont run every 3 s, so we left them out. Each state that is read back is held to the forward pass's hash, and the
gradient to its own.
