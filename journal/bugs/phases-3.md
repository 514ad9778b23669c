# phases-3: continuing a fit removes all doubt of the filter that it guessed

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** A fit that had no trust for its ringing filter was continued with no other change. It said "Converged", with 36% of the cells false and trusted.

**Cause.** The continued job took the guessed filter and clock as if the user had asked to fit them.

**Fix.** They stay in doubt, and the first search only begins with them free: see [the design](../continued-fits-and-trials.md).

**Test.** `test_a_fit_continued_for_no_iterations_has_the_same_doubts_and_trust` in `tests/outputs/test_open_doubts.py`, and `test_a_job_that_states_the_filter_is_rid_of_its_doubt`.

**Cost.** The continued fit makes the trial again, which is up to four searches. Stating `signal_filter` and `signal_offset` spares them.
