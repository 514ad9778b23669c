# fits-4: screening stopped where a tile had under 20 points

**Found** by a model, in a review of the fits.

**How it showed.** 17,000 rows of weight 0, or 144 blocks, left most wrong annotations in the loss.

**Cause.** Weightless rows counted towards the number from which tiles are screened alone, and a sparse tile was skipped.

**Fix.** Only weighted rows count. A block pools its sparse tiles, and hands them to the driver if they have under 20 points in all. If the whole job has under 20 such leftovers, they are still not screened.

**Test.** `test_a_wrong_annotation_is_found_in_sparse_blocks_and_among_weightless_rows`, and the case `screening_stops_in_small_tiles`.

**Cost.** At most 19 residuals from each block go to the driver.
