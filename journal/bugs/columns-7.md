# columns-7: half a map mirrored another

**Found** by a model working as a tester.

**How it showed.** Two beats recorded the two halves of a sheet, one in a flipped image. The fix of [outlines-3](outlines-3.md) caused it.

**Cause.** Any outline of missing cells was taken for the tissue's.

**Fix.** An array's outline is compared with the placed mask, and only a mask's with an image. Without a mask, outlines show nothing.

**Test.** `test_half_a_map_does_not_mirror_another`.

**Cost.** Each comparison reads the mask too.
