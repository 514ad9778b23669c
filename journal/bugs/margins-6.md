# margins-6: a second fit forgets how the mask lies

**Found** by a model working as a tester.

**How it showed.** A prediction is refused for a NaN if the flipped map that placed its mask was in the fit before last, or has been moved. It is open: the fix of [notebooks-8](notebooks-8.md) missed it.

**Cause.** A fit records only its own recordings as those that orient it.

**Test.** `margins/second_fit_forgets_how_the_mask_lies`, which is expected to fail.
