# hints-5: a damaged `.nii.gz` lost slices

**Found by** a model that followed up earlier hints.

**How it showed.** One flipped bit made the header's shape smaller, and the job ran.

**Cause.** zlib compares the checksum only at the stream's end, which was not reached.

**Fix.** The stream is read to its end.

**Test.** `test_a_checksum_far_beyond_the_values_is_compared` in `tests/formats/test_understood_files.py`; the case `flipped_bits/flipped_bit_shortens_an_image`.
