# Frames are written as they are made, and states are read at a pass's ends

## The problem
A result's arrays used to wait in the blocks' registers until the job's last save. A beat may have 1,000 frames, which is 8 KB a cell: far more than all else that a job keeps.
A frame may also fall on any step, while a block takes the steps of a round together, as a wavefront, so that its whole voltage is never at one step within a round.

## The options

| option | verdict |
|---|---|
| keep frames in registers, as other outputs are | not built, for its memory. Every save would also have to carry them |
| end a round at each frame | not built. The rounds fix the order of a gradient's additions, so asking for a movie would change the gradient's bits |
| a pass of its own, after the job | only in a fit, which films its final fields. Other jobs would pay for a second forward pass |
| several frames in one piece of the store | not built. It would save files, at the price of holding frames |
| **copy each row as the wavefront computes it, and write the frame at the round's end** | **chosen** |

A block has one frame's write under way while it computes on, and waits if the disks fall behind. A save waits for the frames before it, and lists them, so a recovery makes only later ones again.
Frames that an epoch has inherited are read once more at the job's end. That gives their part of the digest, and shows whether one has been lost. A frame has a parity from its copy until it is packed.

Final states could have been samples, as crossings are. But a sample is several times the size of a value, and ten Tusscher's cell has 19 states. So a block reads them from its state after the last round.
The same view of the state takes the initial fields, starts the adjoint, and gives the gradient by the initial state.

## Sleeping
Tissue behind the front may not freeze, since frames show it. Tissue ahead of it could sleep, but a run that covers an action potential spends most of its steps behind the front, so that would gain little.
The band's bound is also on activation times, and an upstroke turns a small error in time into a larger one in voltage. So these jobs are dense. That gain was not measured. A fit's search still sleeps, since it films afterwards.

## What it costs
All on the busy machine, with its files in memory:

| job | without | with |
|---|---|---|
| 96 x 64 x 48 cells, 2,000 steps and 1,000 frames (2.3 GB) on three nodes: each node's peak memory | 45 MB | 55 MB |
| the same job's seconds | 3.7 | 19 |
| a gradient with a frame every 40 steps, in processor time with the client's (`bench/outputs_cost.py`) | 1 | 1.19 to 1.21 |
| the same with a final state | 1 | 1.00 to 1.01 |

That movie had the same digest after a node was killed at step 644. The job went on from step 640. Its client held 19 MB of its own while it wrote `vti` files.
In a profile of a forward job with 201 frames, copying them took 2% of the samples. Their digests took 9%, half on the node and half in the client.

Dense gradients that use none of this kept their digests. Run together on one core with the program from before, their user time was within 2% for both `mitchell-schaeffer` and `ten-tusscher`.

## What went wrong
The reference started its adjoint from `final_cotangent`, but left that term out of its loss. The random jobs of `tests/combinations` showed it.
