# notebooks-8: prediction mirrors the fits mask

**Found** by a model working as a tester. It is open.

**How it showed.** If only a flipped recording showed how a plain mask lies, a prediction without it is refused for a false cause.

**Test.** `notebooks/prediction_mirrors_the_fits_mask`, which is expected to fail.
