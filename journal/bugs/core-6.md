# core-6: a fit to a camera's map hung on a large grid

**Found** by a model that tested the core.

**How it showed.** A sheet of 2.1 million cells with 100 x 100 pixels stood after its first pass, and its drivers' nodes were marked down in turn.

**Cause.** Few pixels are screened by the driver, but each block sent it a residual for every cell. The report was too long to decode, and was dropped.

**Fix.** A new fit has one residual for each pixel ([fits-3](fits-3.md)). For a stored one, the block joins a pixel's cells. A report that can't be decoded is still only logged and dropped.

**Test.** `Screening.HandsOverOneResidualForAPixelOfManyCells`, and the case `coarse_image_hangs_a_large_fit`.

**Cost.** None.
