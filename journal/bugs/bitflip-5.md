# bitflip-5: one flip in a guarded array could cost the whole pass

**Found** in 0.6.0 by a model that worked as a tester. A flip in a block's stencil weights took a gradient from its reverse pass back to step 0. The result was right.

**Cause.** A neighbour's recomputed state failed first, which shows no flip, and so spares no save. The flipped block then waited for that neighbour's ghosts, and never reached its own check.

**Fix.** After a failed check that names no memory, the driver's order has every block check its own. A block that waits for ghosts gets a task for that, and then waits on. The driver now also waits for this on one node. A register's copy that changes before it is written spares the saves too; no test shows that.

**Tests.** `Parities.AFlipSparesTheSavesThoughANeighboursCheckFailsFirst`, and the case `flipped_bits/flipped_weight_costs_the_whole_pass`.

**Cost.** One more field in an order. On one node, a failed check that shows no flip is acted on one `silence_seconds` later, as it was on several.

**Left.** A flip in a message shows only as a ledger that disagrees, and still costs the pass, as the promises say.
