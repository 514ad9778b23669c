# Details that left the manual

These passages stood in the manual until it was [shortened again](manual-and-promises.md#the-length). They are of the code of release 0.5.0, and only those who change that code need them.

## Uploads

While the disks have ample room, inputs of over 64 MiB are sent as they are checked, and deleted if the job is then refused.

## Placing and moving

Blocks run nearly in lockstep, so the busiest node of each moment sets the pace.

| step | in `src/` |
|---|---|
| idle nodes time a fixed computation, and busy ones are timed by their blocks. A new job is placed by long-term speeds, and ignores brief slowdowns | `membership/speed_trials`, `membership/node_health` |
| the planner guesses when each block will be awake, from straight rays through the tissue or from the user's last similar job | `protocol/awake`, `protocol/rays` |
| the blocks are dealt in compact groups, and then swapped until the nodes are evenly busy at all times, for their speeds | `placement/planner`, `placement/search` |
| a job moves once staying has cost as much as a move would. The cost of staying is measured against a placement that was planned before those speeds were known | `placement/rebalancer`, `placement/move_policy` |
| before a move, the nodes that gain blocks (its *heirs*) load those blocks' inputs and open their links | `recovery/standbys`, `worker/standby` |
| the blocks stop at the next save, and a new epoch goes on from there. A save that is already being written is used instead. So is the last save, if redoing the steps since then is quicker than waiting for a slow node | `driver/departure` |

From there on a move is a recovery, so a fault during one needs no code of its own.

## The leader's lease

The leader renews that record on its event thread, so all work that grows with the jobs is done in slices of about 20 ms, [counted and not timed](../src/protocol/work_meter.hpp). Time in which etcd takes no writes does not count against a leader that is heard. If short terms keep ending with their leaders alive, the lease doubles, up to 30 s.
A large record is written in [parts of 128 KiB](../src/control/record_parts.hpp), each of which renews it too. A job's parts are written ahead of its change, so other calls are answered meanwhile.

## A cluster's archive

In [a lasting cluster's archive](../docs/cluster-archive.md), each job has such a folder, whose entries also hold its records.

| part | in `src/archive/cluster/` |
|---|---|
| which folders the nodes see; whose each is, and what belongs to no job | `survey`; `cluster_folder`, `heads` |
| writing what is behind; freeing what was removed | `copier`, `job_copy`; `sweeper` |
| bringing back what no node has | `recaller`, `recall` |
| putting the records together for a restore | `backup` |

Once the listed nodes have left, `client/discovery` finds others under a DNS name or in the archive, and `app/scout` introduces a node to them. `leader/dead_nodes` forgets those that stay away, and a newcomer takes such a node's slot in the tree.

## Messages

They go through a message one tile at a time (`halo/field`). For another node, each tile is coded or decoded at once, while the first-level cache has it (`halo/stream`). Blocks of one node pass plain values.

## Reverse mode

Recomputing thus seldom needs other nodes, and a block does it while it waits for them (`sweep/passes_reverse`). Where every block has room for a checkpoint in the middle of each segment, the tape holds two halves (`sweep/midpoints`).
A block can then be half a segment ahead, and a machine that is slow for a second leaves the recomputation out meanwhile. No save holds those midpoints.

A job's blocks on one node take their tapes from one pool (`model/tape_pool`), and a round takes only as much as its awake tiles need. Where a dense plan would recompute more than once, the plan
counts on the share of tiles that is expected to be awake (`protocol/recomputation`). If more are, the pool ends the epoch before it passes its limit, and the job goes on from its save with a dense plan.

Of the times and the gradient it writes only what is new, as a *chunk*. A recovery adds up the chunks, and checks the gradient against its hash.
The driver orders a save at a point of the run (a *tick*) ahead of the fastest block. Where that can't work, in short beats and for blocks that exchange nothing, it fixes the ticks before the beat (`saves/fixed_saves`).

## The cardiac kernel

A block that has much of its node's work is cut into slabs of planes, one for each thread that its share is worth (`model/kernel/cuts`). Slabs need nothing from each other, and the seams between them are computed afterwards. No bit depends on the cuts.

While tiles sleep, values are rounded to a *grain*, a fixed smallest step, so that fewer bits need to be sent and saved. The kernel and the reference round the voltage after every fourth step (`model/grain`). The engine also rounds the ghosts' adjoints
before each scatter-add, on every link alike, and a block's own after each *fold*, which adds the kernel's accumulators into the gradient (`sweep/adjoint_grain`). Their grain follows from an exact sum of the loss's derivatives, and is coarser where the state is nearer rest.
Such a job also rounds its partial gradient after each fold (`sweep/gradient_parts`). The receipt's hashes are of the rounded values. The codecs (`halo/lattice_predictor` for ghosts, `sweep/tile_codec` for saves) find the grain in the values and lose nothing, so no bit depends on them.

## Signals and frames

[Signals](../docs/signals.md) are sums over all cells. Each block's samples are its share, in two doubles. The driver adds the shares exactly, and the first block holds the totals and their loss. The loss's derivative goes back to all blocks the same way.
In a block, `model/kernel/potentials` keeps `K v` for up to six samples, so that they share the work of computing each lead field.

Frames and final states come from no samples. `sweep/beat_ends` writes and reads a block's state at the two ends of a pass. `model/kernel/camera` copies a frame as the step computes it, and `sweep/movie` hands it to the store at the round's end.
A save lists the frames before it, so a recovery makes only the later ones again. At the job's end every frame is accounted for in the digest.

## Rounding and the band

- Such a job rounds the voltage after every fourth step, to about 2^-58 of its range, as does `--reference`. With recorded times, it also rounds the adjoint far below the residuals' last bit, and the partial gradient to 2^-50 of its size. It skips those two with cotangents, or with sources outside a fit. Rounding shrinks saves, and more than halves the traffic if `round_steps` is 4 or 8.
- `mitchell-schaeffer` keeps fewer tiles awake where no front can stall. That needs no mask, scar or coarse cells, conductivities within a factor of 16, `dt` <= `tau_in` / 2, and an abruptness of at most 0.1.
  A gradient job keeps fewer still if, after about 18 ms, its residuals are over 0.6 ms and not mere noise. Its map's last digits then differ from a forward job's.

## Simulated archives and crowds

`tests/sim/archive_test.cpp` lets up to three clusters share an archive that fails, hangs and acts late. `cluster_archive_test.cpp` loses and restores one lasting cluster after another. `ADHEX_ARCHIVE_SEEDS=0-999` gives both more seeds.

`ManySmallMachines` in `test_sim` and `GuardInACrowd` in `test_etcd` run on [a network](../tests/sim/sim_tunnels.hpp) whose messages and handshakes take processor time, and whose unused paths take seconds to open. They count peers, handshakes, leaders and false alarms.

    ADHEX_LARGE_NODES=1000 ADHEX_LARGE_STEPS=160 build/bin/test_sim --gtest_filter='ManySmallMachines.*'   # takes minutes

## The optimiser's first steps

1. While fronts miss over 5% of the observations, the fit doubles or halves whole fields.
2. It fits only the given sites' free starts, for up to 6 iterations, so that no site moves to make up for a delay. With signals, no times and one site a beat, whole fields go first.
3. It fits one number for each field, one rotation of all fibres, and the sites. This takes up to 6 iterations, 4 more with fibres, and 6 more with sites.
4. It fits each cell, by L-BFGS within the bounds. Most iterations take one gradient, and each is saved.

A step that loses a front is rejected, even if it lowers the loss. The front must still reach four fifths of the points that it reached before, or a quarter if the run's end cuts it off. A beat with only traces counts activated cells instead, until its traces are explained.
Each stimulus that started a front must still do so, unless another front now arrives there first. A `region` counts as one stimulus.

## A CellML cell's step

To find the model's longest time step, the converter simulates one action potential. It halves 0.02 ms until that moves the repolarisation by under 0.4 ms, and up to twice more if that brings its slope within 1% of a secant. An automatic `dt` never exceeds that step.

## The shares of a sphere or a box

In detail, with `N` cells along an axis, and any place within 1e-9 of a cell moved onto it:

| shape | its shares |
|---|---|
| a box, along each axis from `a` to `b` | 1 in every cell if `a <= 0` and `b >= N - 1`. Otherwise none on an axis of one cell; `L((a + b) / 2)` if `b - a <= 1 + 1e-9`; and else the integral of `L` from `a` to `b`, which a periodic axis cuts off at `-1/2` and `N - 1/2` |
| a sphere on a sheet or a line | is first cut by it, which leaves a disc or an interval of a smaller radius |
| a sphere of at most one cell's length, area or volume | those of a box with both corners at the sphere's centre, on the sheet or the line |
| a larger sphere | nested integrals over its chords, along the axes of more than one cell, x outermost. A periodic axis cuts each chord off at `N / 2` from the centre |

Each integral is cut at every cell, and each part takes four Gauss-Legendre points. All but a sphere's innermost integrals are also cut at
1/16, 1/4, 3/4 and 15/16 of the whole chord. On a periodic axis, a centre outside `[-1/2, N]` does not wrap: its shape is cut off as a box is.

## Recovery, step by step

The job's epoch ends, and all blocks go on from the last recorded save.

| step | in `src/` |
|---|---|
| the node is found to be down or slow. A stalled node silences its neighbours too, so the leader probes before it blames | `membership/failure_detector` |
| meanwhile, the nodes that would take its blocks load them | `recovery/standbys` |
| the epoch ends | `recovery/epochs` |
| the lost blocks go to a spare or to the survivors, which keep their own unless another job has begun there | `leader/scheduler`, `placement` |
| a new driver takes up the save, and plans the remaining checkpoints | `saves/save_tracker`, `saves/checkpoint_plan` |
| each block reads its part of the save | `sweep/saver` |
| if a piece of it is missing, the job goes back to the shown save or further, and the leader holds that save until it is passed | `recovery/held_saves` |
| a later save or the result is shown only once its pieces and the job's inputs are found on two machines | `recovery/second_copies` |
| if a check has failed, the beat's saves are given up, unless `sweep/guard` clears them. The machine is barred once the work has passed elsewhere | `recovery/epochs`, `recovery/failed_checks` |
| the lost time and work are counted | `recovery/recoveries` |

## Inputs that are refused

Each message names the cause and the cure.

| in a file | what happens |
|---|---|
| an untilted image has the grid's shape, but lies elsewhere | Refused |
| in `regions`, the label 0 only lines the others | The doubt `mask-values` |
| packed integers have a valid range in floats | Refused if applying it before and after unpacking differ |
| an axis's name has a word that may be an unknown unit | Refused |
| names suggest the wrong order: `ny` before `nx`; headings `x0, x1, ...` along another axis of an array that could be transposed; `y1, y10, y2` | Refused |
| quotes enclose other rows, as two ditto marks do | Refused |
| a name may start a comment, as `#2` among `A` and `B` | Refused |
| a coordinate with another name may be the clock | Refused |
| a mesh's text file lacks its last newline | It is refused as truncated |
| a word such as `Mean` labels an inner row, or is part of a longer label | Refused, unless all rows have such a tag, or it stands in a first column beside the point's name |
| no names in common, and numbers that suggest another order | Refused: `ch2, ch1, ch3`; numbers sorted as text; `CS 3, CS 4, His 1, RV 2` beside ids 1 to 4; `ch1, ch2` beside a shuffled column `pin`. Poles counted for each catheter, as `CS 1, CS 2, His 1`, are fine |

## Labels of traces

| in recorded traces | what happens |
|---|---|
| labels that don't count as names | A single trace's quantity, such as `V`. `ch1, ch2, ...`, unless a receiver's name has that word. Ids 1, 2, 3, ... Outside a column `name` or `id`: timestamps, and numbers that neither start at 0 or 1 nor occur on the other side. A coordinate `ring` with `ring 2, ring 1`, if the receivers' names have no numbers |

## Relaying

Where many small machines would spend more on packets than on bytes, edges and corners are *relayed* (`worker/relay`). They travel unopened with the faces, along x, then y, then z, so a block has 6 peers in place of 26.

## Archiving

A job with [an archive](../docs/archive.md) is held back while the nodes copy its furthest state from there to their own disks, under new names (`archive/restorer`). It then starts as after any fault.
The leader later has each node pack its pieces of a save (`archive/porter`), and then writes the entry that commits it (`archive/writer`). The logic asks only for [whole objects](../src/protocol/archive.hpp), and takes no lock: `archive/catalogue.hpp` has the rules that make two runs at once safe.

## Dense reruns near a fit

With 0.3 ms of noise, a slab of four million cells needed one dense rerun for three noises.

## Hundreds of machines

Some networks take seconds over the first packet between two machines, so a large cluster opens few links. A node closes an idle link after half a minute, or after five minutes for the 64 that it used last.

| nodes | what changes |
|---|---|
| over 64 | Nodes join in turn, which takes 6 ms for each. They report their free disk space in turn, up to 36 ms apart |
| 128 or more | The leader stores no other node's saves if others can. A node that is up, but that its caller has not heard for 25 s, gets three times the silence limit in a job this large, and 10 s to send a piece. Slow links and defects may show a few seconds later. Such jobs use more spare memory, to resend fewer ghosts |

## Other constants of a cluster

- Others pass a job that lacks memory in memory that it will not use, or while it is kept out by jobs that it found running or that have twice their work.
- A job moves if that would have saved a tenth of its time for several seconds.
- A first contact between two of a job's nodes gets three times the silence limit.
- Third copies start 3 s after a loss, at up to 512 pieces a second. A node re-reads 20 pieces a second.
- A leader that reaches fewer nodes than another keeper resigns within a minute. One whose copy of a job has changed resigns too.
- After a power cut, the cluster waits up to 3 s for other listed nodes that may have later records. `restore` and `accept-loss` first wait up to 5 s for silent nodes.
- Large jobs are recorded in turn, and the largest takes some 10 s at 10 Mbit/s.
- 256 connections may wait for a certificate, for 10 s each.
- A running job waits up to 10 s for silent nodes before it reads a piece from the archive. A new leader holds `submit` for up to 3 s, to see whether the archive has later jobs.
- A timeline keeps within 256 buckets a node and 24,576 in all, 512 phases, 256 saves and 64 epochs. It takes up to 0.5 MB of the records.
