# operator-12: machines that were replaced in turn lost every result

**Found** by a model, testing the operator's tools.

**How it showed.** `status` was calm a second after each replacement, while the new machine had none of its 360 files.

**Cause.** No node told the leader what was still to be copied.

**Fix.** Each node reports the layout (a checksum of the members, their processes, states and failing disks) under which it has surveyed all its pieces, and how many still lack copies. The leader believes only reports of the present layout, so `status` warns from the change itself until all are clear. A third copy for which no sound disk has room is not warned of; a missing second copy always is. A new piece's third copy, which follows in 2 s, is not announced either.

A first version sent the reports straight to the leader, which broke the bound on a node's peers; they now climb the tree. Surveying at once also uncovered that a piece got its third copy promptly only if the node that put it held it. Now a holder is told.

**Test.** `Defective.AReplacedMachineIsWarnedOfUntilItHasItsCopies`, `Copies.ThatLackAreReportedFromTheChangeUntilTheyAreMade`, a new check in every simulated seed, and the case `replacing_in_turn_loses_results`.

**Cost.** One small message from each node every 8 s, and a few after each change. `status` warns for a moment after any node starts or stops.
