# mirrors-3: the blank voxels of a flipped lead field mirrored a plain mask

**Found** by a model working as a tester. The fix of bindings-8 caused it, and no release had it.

**How it showed.** A lead field was 0 in the corner opposite the one that the mask lacked. The mask was read mirrored, though `orientation` was accepted.

**Cause.** A field that fills the tissue was expected to lie within the values of any image, also of one that may be 0 in the tissue.

**Fix.** The zeros of such an image (a lead field, a state, weights, a cotangent or a stimulus region) count only if they trace the tissue's whole outline. Ignoring them altogether would refuse images that were cut to the tissue.

**Test.** `test_a_blank_patch_mirrors_no_mask`.

**Cost.** Jobs that only such a patch decided raise `orientation`.

**Left.** By reading: the label 0 of `fit.regions` is still taken for no tissue.
