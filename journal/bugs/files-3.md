# files-3: FSL's fibres were mirrored

**Found by** a model that reviewed the readers.

**How it showed.** With `:axes=voxel`, as the manual said, a ring stored as RAS ended at 40.5 ms for 24.9.

**Cause.** FSL negates the first component where the affine's determinant is positive.

**Fix.** That is a fourth reading. With such an affine, `axes=voxel` raises `orientation` unless both readings agree or the walls speak for the stated one. With no option, it is a rival of RAS.

**Test.** `test_fibres_that_may_be_fsls_are_doubted` in `tests/formats/test_understood_files.py`; the case `files/fsl_fibres`.

**Cost.** Sound oblique fibres with `axes=voxel` in tissue with no curved wall need the doubt accepted.
