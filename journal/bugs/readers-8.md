# readers-8: a seam was taken for a gap

**Found by** a model that tested the readers' fixes.

**How it showed.** `to-grid` refused a solid ring in a structured grid.

**Cause.** Nodes of one piece at one place counted as a cut, but a structured grid can't share them.

**Fix.** In a structured grid they are one.

**Test.** `test_the_seam_of_a_structured_grid_is_no_gap`; the case `meshes/a_seam_is_taken_for_a_gap`.

**Cost and what is left.** Not fixed: two blocks that touch, and whose nodes don't match, are still refused without `--accept thin-tissue`.
