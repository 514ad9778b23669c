# mirrors-1: `replace` cropped a second fit to the first fit's grid

**Found** by a model working as a tester. The fix of bindings-1 caused it, and no release had it.

**How it showed.** A prediction with no grid continued a fit of 40 x 36 cells. Given a fit of 60 x 50, it still gave a map of 40 x 36, with no note.

**Cause.** `replace` kept the old result's grid also when another result took its place, and the old one was heard first.

**Fix.** A result that the job did not have before takes over from all replaced results, even if its folder is yet to be written.

**Test.** `test_a_new_result_takes_over_the_grid`.

**Cost.** None.
