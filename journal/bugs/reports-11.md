# reports-11: a negative voxel size became 1 mm

**Found by** a model that went through other projects' bug reports.

**How it showed.** The tissue was four times as long.

**Cause.** libnifti2 puts 1 for a size that is not positive.

**Fix.** The stored sizes are read first, and refused where they would place the image.

**Test.** `test_an_images_header_is_checked` in `tests/formats/test_understood_files.py`; the case `files/negative_voxel_size`.
