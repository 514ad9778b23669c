# columns-8: `to-grid --thickness` took a seam of 2e-15 mm for a gap

**Found** by a model, working as a tester. No release had it.

**How it showed.** A tube made from `linspace(0, 2 * pi)` was refused, with advice that could not help.

**Cause.** The fix of [caveats-15](caveats-15.md) joined only nodes that are exactly equal, so the way across the seam went round the tube.

**Fix.** Nodes of a surface within 0.01 mm of each other are joined.

**Test.** `test_a_seam_that_rounding_opened_is_no_gap` in `tests/python/test_mesh_reading.py`, and `meshes/rounded_seam_is_taken_for_a_gap`.

**Cost.** A narrower cut in such a surface is taken for a seam.
