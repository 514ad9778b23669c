# models-8: a wave in a small slow patch escaped the doubt

**Found** by a model, testing the models as a user would.

**How it showed.** The first arrival was 61% off, with no note. The same patch by itself was refused.

**Cause.** Each wave was taken to cross all of the grid's speeds, in proportion to their cells.

**Fix.** A wave has the speeds on the straight line from its source to its receiver, inside the mask, as far as it gets. The farthest receiver need no longer be the worst. So the lines to each beat's receiver in the slowest cell are tried too, and an even sample of 1,024 others. The leading term of the phase error picks the one to judge in full.

**Test.** `tests/doubts/test_slow_patches.py`, and the case `slow_patch_escapes_the_grid_doubt`.

**Cost.** Preparing reads up to 1,024 cells on each line. A fit is still judged at its first guess. With over 1,024 pairs, a patch that few lines cross and that holds no source or receiver can be missed.
