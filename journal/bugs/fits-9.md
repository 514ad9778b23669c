# fits-9: error bars ignored the noise

**Found** by a model, in a review of the fits.

**How it showed.** With 8 electrodes and four regions, the 90% intervals held 0.41 of the truths.

**Cause.** Members were recorded with the fit's own residuals, which it has shrunk, and most where they count most.

**Fix.** Members take `fit.noise`, or the RMS residual if that is greater. Without the key the residuals are pooled and corrected for the fitted values, the intervals widen by Student's t, and the verdict says so if under three degrees of freedom are left. A residual over four times the noise stays as it is. A field without regions counts as one value, which is too few where the recordings are sparse.

**Test.** `test_error_bars_follow_the_given_noise_and_outlast_a_continuation`, and the case `error_bars_ignore_the_noise`.

**Cost.** None.
