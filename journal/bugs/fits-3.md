# fits-3: wide pixels made false scars

**Found** by a model, in a review of the fits.

**How it showed.** Uniform tissue under pixels of 2 mm came out at 0.19 to 2.0 of the truth, and `rms` was six times that of the residual table.

**Cause.** The loss compared each cell with its pixel's time, and so asked for a staircase.

**Fix.** A new fit, or its function, has one more input: each pixel as an electrode at the centre of its simulated cells, or at the nearest of them; premises-1 mended that place. The map stays, for the doubts and the report. A block finds its centres from the cells around it, so none depends on the blocks. A stored fit keeps its loss. The same file now gives another job, so the leader knows an earlier release's key by the job's recorded keys and hashes, and by the inputs that both jobs have.

**Test.** `test_points.py`, `Stored.JobsOfOneFileAndArraysHaveOneSourceHoweverTheyWerePrepared`, `stored/test_fitting.py`, and the case `camera_pixels_make_scars`.

**Cost.** 64 bytes for each pixel, four times over on the nodes. Such a fit is smoothed between its pixels, as between electrodes.
