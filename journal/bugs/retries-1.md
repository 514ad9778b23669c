# retries-1: one flipped bit, and then a drain or crash, gave a wrong result

**Found** by a model that tested the undoing of [residue-7](residue-7.md)'s fix. 0.4.0 has it too.

**How it showed.** A bit flipped in a block's table of cells, and its node was drained before the pass ended. No check failed, and 40 values of each gradient were up to 1% of the largest off.

**Cause.** The passes read those tables, but only the end of a pass checked them. A block that left earlier was never checked, and its successor built sound tables on the spoilt save.

**Fix.** `Block::check_problem`, which runs before each save, checks them too.

**Test.** `RegisterFlips.AreCaughtInTheTablesOfCells` now demands that no step is saved between the flip and its finding. Also `flipped_bits/recovery_hides_a_flipped_table`.

**Cost.** Each save reads the tables once more. That was not timed.

**Since.** [wardens-7](wardens-7.md) and [wardens-8](wardens-8.md) were in what it left unchecked.
