# A researcher's own loop

## The problem
Under JAX or PyTorch the value was a forward job and the backward pass a gradient job, so the forward pass ran twice. `vmap` ran one job at
a time. Each evaluation read, unpacked and resampled the job's files again. A killed script left its job running, and each JAX function without
a cluster left a node.

## The forward pass once
| option | why not |
|---|---|
| the forward job keeps its checkpoints as outputs, and the gradient job starts from them | they would all be written to two disks and read back, which a short gradient never does, and pieces would outlive their job |
| nodes cache the blocks for a second job | that job must get the same nodes, and the memory belongs to no job meanwhile |
| **one gradient job pauses between its passes** | built |

The first two were weighed on paper. The job is submitted with a cotangent of 0. The backward pass submits the true gradient job, and says
which job it may take over. The leader compares the two but for their cotangents. If they differ, or the first has gone, the submission is
simply a new job. So no ticket that JAX reuses or mixes up can give a wrong gradient, and the recorded job is the one that ran.

Nothing tells us when no cotangent will come, so a pause is a lease. It is short while another job waits, since that job may be a sibling beat.

One job can't hold more beats than it has teams, and reversing its last turn first would change the order of the sum. So each beat is a job, and
Python adds them in order, to the same bits. That prepares the fields once for each beat: with four, the client took 0.30 processor seconds for 0.11.
Above 16 jobs nothing pauses. Where only one of four small beats fitted in memory, each waited for the last one's lease, and a gradient took
4.8 s beside `value_and_grad`'s 1.2. So after a lost pause a function makes 8, then 40, then up to 200 gradients in the old way.

Two things were not foreseen. The maps are saved in the middle of a beat, but a beat reserves the numbers of all its saves at its start, and
the tracker took the highest complete number for the latest step. And blocks outlive an epoch with their inputs, so one that was loaded before
the pause would have kept the cotangent of 0, and given a gradient of 0. Every later epoch reads the cotangents again.

`bench/python_loop.py` on one node of 4 threads; the median seconds of 3 runs, or 15 for the smallest. The machine's load was 65 to 170 on 32
cores, and the builds of the last row also differ in the engine, so read across a row's halves.

| job | before: `value_and_grad` | JAX | `vmap` | after: `value_and_grad` | JAX | `vmap` |
|---|---|---|---|---|---|---|
| 64 cells, 40 steps; a batch of 4 | 0.035 | 0.12 | 0.36 | 0.047 | 0.11 | 0.22 |
| 0.1 million cells, 800 steps; a batch of 4 | 1.03 | 1.57 | 5.96 | 1.26 | 1.16 | 4.05 |
| the same with 4 beats; a batch of 2 | 5.34 | 5.89 | 11.4 | 4.40 | 4.45 | 8.99 |
| 1 million cells, 800 steps | 8.01 | 9.43 | | 6.17 | 6.10 | |

The smallest job gains nothing, since its time is round trips and there are as many. In the simulator a paused job computes exactly the
cell-steps of one that knew its cotangent.

## Files
On the real ventricles at 0.5 mm, with 1 mm fibres, an evaluation cost the client 2.2 to 2.4 processor seconds. Unpacking was little of it; a
third was resampling. So keeping the opened files was not enough, and a function keeps each block's values, the mask's blocks and its anatomy
too. Later evaluations cost 0.6 to 1.1 s, with the same losses. The pieces' hashes alone can't be kept in their place: the stability limit of
the new conductivities needs the fibres.

## Callers that end
A closed connection says nothing, since calls go through any node and are retried on others. So waiting for a job renews its lease. We wanted
a few seconds, but a laptop that sleeps would then throw away a fit of hours; the lease grows with the time that the job has run. A finished
result is never removed by it, since that would delete what has not been delivered.

JAX's caches keep every callback for ever, so no finaliser on a callback's object runs. The object that the user holds owns the node instead,
and a timer covers compiled functions that outlive it.
