# tally-2: `status` showed a fit's first evaluation at the start of each epoch

**Found** by a model that checked the record against the promises, as a lead.

**How it showed.** For a moment, a fit in its 13th evaluation showed `evaluation: 0`.

**Cause.** A driver's standing was empty until it had planned.

**Fix.** Until then it has the saved evaluation and beat.

**Test.** `CoarseFit.AnEpochShowsItsEvaluationBeforeItHasPlanned`.
