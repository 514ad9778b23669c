# mirrors-4: the zeros of a flipped initial state mirrored a plain mask

**Found** by a model working as a tester. 0.4.0 has it.

**How it showed.** `initial.h` was 0 in a refractory patch, and 288 cells of the mask were wrong.

**Cause.** As in mirrors-3.

**Fix.** As in mirrors-3.

**Test.** `test_a_blank_patch_mirrors_no_mask`.

**Cost.** As in mirrors-3.
