# guesses-9: a function kept a found site for a recording that began elsewhere

**Found** by a model that tested the fixes of sites and velocities.

**How it showed.** Its value was 8.6 where the fit's misfit was 0.026. The fix of fits-11 caused it.

**Cause.** A function takes found sites by the beat's number, and does not look at the recording.

**Fix.** When it is made, it asks which sites the fit itself would take up, and refuses if a found one is not among them.

**Test.** The quick case `function_keeps_a_site_that_is_elsewhere`.
