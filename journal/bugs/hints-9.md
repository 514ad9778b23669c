# hints-9: a flipped copy of an image was another tissue

**Found by** a model that followed up other testers' leads.

**How it showed.** On a grid of twice its voxels, an image and its flipped copy gave maps up to 2.1 ms apart.

**Cause.** A cell on a face took the voxel with the higher index. The search for the nearest usable voxel broke its ties by index too.

**Fix.** Both go by the place in the world. Along an axis of the world a tie is a thousandth of a voxel wide, since an affine has single precision.

**Cost.** Jobs with such ties get other inputs than in 0.2.0.

**Test.** `test_a_tie_between_voxels_does_not_follow_their_storage` in `tests/python/test_one_meaning.py`; the case `files/flipped_image_is_another_tissue`.
