# lab-1: the coarse grid closed a cut in the mask

**Found** by a model that did a researcher's work on real hearts.

**How it showed.** A patch that no front enters had a trust of up to 0.89, and passes ran through a line of block.

**Cause.** A coarse cell is tissue if any of the job's near it is.

**Fix.** The stride, even a given one, is halved while a coarse element takes in tissue that is not connected within one to four more around it. Cells that no beat activates have a trust of 0, unless the fit has regions or recorded traces.

**Test.** `test_tissue_that_no_beat_activates_has_no_trust_and_no_coarse_grid_joins_it`, and the case `trust_crosses_a_cut`.

**Cost.** A mask with a narrow cut or crevice loses some or all of the coarse grid's speed. The mask is read once more for each stride that is tried.
