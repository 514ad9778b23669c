# callers-2: a plain array was mirrored, with no doubt, if the flipped image beside it was small

**Found by** a model that tested the clients and connectors.

**How it showed.** The only image was a stimulus's region. A plain `sigma.npy` from its voxels was mirrored: 2.9 ms off.

**Cause.** The two readings were compared only where the image had a value, which suits a mask alone.

**Fix.** They are compared everywhere, but outside a mask. Empty cells decide only if one of the two covers the tissue, or weights lie beside times.

**Test.** `test_a_plain_array_beside_a_turned_one_is_doubted` in `tests/python/test_one_meaning.py`; the case `files/flipped_region_hides_the_orientation`.
