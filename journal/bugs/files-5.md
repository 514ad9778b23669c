# files-5: a plain array beside a flipped netCDF image was mirrored

**Found by** a model that reviewed the readers.

**How it showed.** A `.npy` made from a mask whose y falls, or whose axes are (y, x), gave a map 3 to 4 ms off.

**Cause.** Named axes were put in order before anything asked how they had been stored.

**Fix.** The array remembers that, and a plain one is judged in both readings, as beside a NIfTI image. All turned images are now heard before the doubt is raised.

**Test.** `test_a_plain_array_beside_a_turned_one_is_doubted` in `tests/python/test_one_meaning.py`; the case `files/plain_beside_named`.
