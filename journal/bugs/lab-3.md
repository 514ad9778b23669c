# lab-3: an image of regions failed at the walls

**Found by** a model that used adhex as a lab would.

**How it showed.** With NaN outside it was refused. With 0 outside, 116 wall cells became a region.

**Cause.** Only parameters borrowed from the nearest voxel.

**Fix.** Both share `inputs/walls`. A label 0 that under half of the cells have, all within 1.5 voxel diagonals of another label, raises `mask-values`.

**Test.** `test_regions_of_wider_voxels_reach_the_walls` in `tests/formats/test_understood_files.py`; the case `fits/region_image_at_the_walls`.
