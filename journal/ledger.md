# The ledger is checked parcel by parcel

## The problem
One contribution that is dropped or added twice corrupts a gradient silently, and may change it by less than 1e-12. The check has to
be exact, always on, and cheap: a block of the largest run moves a ghost value for every twelve cell-steps.

## What we chose
The loops that pack and apply values hash what they really moved, with one 64-bit multiply for each value. The sender's count and hash
travel in the parcel, and the receiver compares them with its own as soon as it has applied it. The same hash is the checksum of the
decoded values, so the lossless coding needs none of its own.

Comparing only the sums at the end of a run would have cost no less, and would have named neither the block nor the step. It would
also have let a save record a wrong state.

The hash is salted with the step, the pass and the direction. Without the direction, a periodic axis with two blocks could swap its
two parcels wherever they cover the same cells. Without the step, a parcel of an earlier round under a new name would pass while the
tissue is at rest.

## A name counts once
Recomputation is checked but not counted. The ledger is saved with the state, and restoring it overwrites whatever the new epoch has
repeated on the way. So a job has one receipt for any memory budget and any crashes, which the tests assert as well as the digest.

## Showing that it can fail
`tests/promises/exactly_once_test.cpp` tries six faults on the wire and three in the adding loop, in each of the 26 directions. The
planted bugs go into the same template that production instantiates, so they test the real counting.

## What it costs
Packing, hashing and applying took 5.8% of one core's time on 128 x 128 x 64 cells in four blocks (`perf`, the four `Route` loops,
checkpoints included), before they were tuned. We did not measure the hash apart from the copying.
