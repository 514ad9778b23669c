# connectors-9: a continued job missed a new `offset` or `frame` of its recording

**Found** by a model that worked as a tester.

**How it showed.** The job described the fit's file with `offset = -7`, took the fit's offset of 7 ms too, and was 7 ms off.

**Cause.** A recording's mark knew only the description's unit and gain.

**Fix.** The mark has the offset and the frame too. For an earlier result, they are read from the file's description in its keys.

**Test.** `test_a_fits_offset_is_reused_for_the_same_values_only`, and the case `continued_job_misses_a_new_description`.

**Cost.** None.

A result of 0.6.0 does not say how an array in memory was shifted, so any shift of that array still matches it.
