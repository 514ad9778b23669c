# premises-1: pixels that are no whole number of cells wide made false stripes

**Found** by a model that tested the fixes of fits and models.

**How it showed.** Uniform tissue on cells of 0.25 mm came out at 0.79 to 1.38 of the truth under pixels of 0.26 mm, and at 0.92 to 1.20 under 0.52 mm. The second was 0.99 to 1.07 before the fix of fits-3.

**Cause.** A pixel stood at the mean of its cells, up to half a cell from its centre. The fit took that moire for tissue. Pixels that are narrower than the cells, or tilted, had the same error, since each was compared with the cell that lies in it.

**Fix.** A pixel stands at the centre of the tissue in its box, which is its own centre unless a wall cuts it. Beyond a wall it moves along as few axes as will do, so the moire does not return there. This holds for every image whose centres are not the cells'. Places are rounded to 1/256 of a cell, so that a header's rounding changes nothing. Widths of 0.13 to 0.6 mm, tilted or not, with and without a round mask, now give 0.99 to 1.02.

**Test.** `test_a_pixel_of_any_width_lies_at_its_own_centre`, and the case `uneven_pixels_make_stripes`. An older test now expects a pixel whose centre is in a hole half a cell nearer to that centre.

**Cost.** Fine images now also take 64 bytes for each pixel that holds a cell. A gradient job still compares each cell with its pixel, as the manual says.
