# wagers-7: pixels of durations lost `held_out_0`

**Found** by a model working as a tester.

**How it showed.** A fit to an image of durations alone, whose pixels are not the grid's cells, wrote no `held_out_0`.

**Cause.** The fix of [desks-9](desks-9.md) makes such pixels electrodes, and the job no longer knew their cells.

**Fix.** Such a fit stores the marked cells as one more input (`held_out_pixels_name`), which the result hands on.

**Test.** `test_the_cells_of_held_out_pixels_are_marked`, and `durations/pixels_of_durations_lose_held_out`.

**Cost.** Eight bytes a cell for each such beat, if the fit holds points out.
