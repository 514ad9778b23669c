# wardens-8: a flipped bit in a block's box gave a result that could not be fetched

**Found** by a model working as a tester.

**How it showed.** The job was done, and its arrays did not have its digest.

**Cause.** `Cells::for_each_array` left out the boxes.

**Fix.** It has them, the counts and the depth, so they are checked with the tables of [retries-1](retries-1.md).

**Test.** `RegisterFlips.AreCaughtInTheBoxOfABlocksCells`, and `flipped_bits/flipped_box_spoils_a_result`.

**Cost.** None.
