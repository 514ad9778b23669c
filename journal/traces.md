# Losses on traces

## The problem
A block's passes hand out samples and take seeds, and know nothing of the loss. Everything above them assumed one activation time
for each cell: the block's ops, the driver's names, the digest, the memory plan and the result's files. A trace has a value for each
receiver and step, and a receiver's eight corners can lie in eight blocks.

## Where a receiver's corners come from
| option | cost |
|---|---|
| each block samples its own corners, and partial traces are added up | a new exchange whose sums depend on the partition, and its transpose |
| move each receiver to the nearest cell | an error of up to half a cell |
| read the field *before* each step, ghosts included | nothing |

We weighed the first two on paper and built the third. Before any step of a round, the ghosts are valid at least one radius deep, and
their bits do not depend on the block. So the block that owns the element's lowest corner has all eight values. In reverse, a seed
that lands on a ghost goes home with the adjoint's ordinary scatter-add, and the ledger counts it. The price is that a trace runs from
time 0 to the last step but one, so the last step's result is never read.

## The seam
`model::Readout` has four functions: values, their tangent, its transpose, and the counts of late cells. `model/readout.hpp` also says
how a named array is laid out. The passes and the schedule did not change, and the saves only learned the traces' name. A stepper's
samples are saved as before, at 24 bytes for each value of a trace, which is what limits a beat to 2^25 values.

## Traces of the heart
We had left these out, believing that the cardiac kernel would need a second kind of sample inside its vector loop. It does not. The
wavefront finishes a few rows of one plane at a time, and between two such slices those rows hold one step's voltage, or its adjoint.
Receivers are read and seeded there, by the class that the stencils use, and no vector loop changed. A job without receivers pays one
test for each slice. On a heavily loaded machine we could not tell the builds before and after apart: a gradient on 64 x 64 x 32 cells
took at least 1.40 and 1.43 s in 9 alternating runs, and 1.47 and 1.42 s in 25 more.

A beat now has two readouts. Two of every op, register and inner product would have run through the sweep, the driver and `verify`.
Instead a receiver's sample is numbered after the block's cells, and a pull or a tangent is the times and the traces joined into one
vector. The passes, the saves and `verify` did not change. Only the loss has two sets of sums.

Two fields more in a beat would have changed every job's checksum, and a submission's key from before an upgrade would then have been
refused as "another job". So they are not written where they are not used.

## A relative misfit
The default weight of the regulariser was chosen for a misfit in ms^2. A trace's unit is arbitrary, so with a mean square the same
recording in another unit would give another fit. The misfit is therefore divided by the recording's own sum of squares. With the
default weight, `examples/ultrasound.py` goes in 30 iterations from a residual of 7.3% to 0.02%, and 0.04% on held-out receivers. The
speed's RMS error falls from 15.5 to 0.20 m/s. Its recording has no noise and comes from the same grid, so this shows that the gradient
leads home, and says nothing on whether that weight suits noisy data.

## Recordings as they are saved
We made recordings as a recorder would, and followed the manual. A value each ms, a column for each receiver, and a table of positions
with a header were all refused. A recording in mV was taken by a model whose voltage runs from 0 to 1, with no word; it now gets a note.

`time.trace_interval` lays a recording on the steps, with NaN between its values. Interpolating it to every step would invent an
upstroke that was never recorded, and taking the nearest step would move values by up to `dt / 2`. So the interval must be a whole
number of steps, and a chosen `dt` is lowered until it is. The engine sees the same piece as before, and needed no change.

With an interval, a recording's length no longer checks its shape. A row of dashes under the header then shifted all values by one
interval, silently. Rows with no values now get a note, and a column of times is refused.
