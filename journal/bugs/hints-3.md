# hints-3: a fit's `loss` was not that of its written fields

**Found** by a model that followed up other reviews' leads.

**How it showed.** Continued for 0 iterations, a fit of fibres and both conductivities had 2 to 3 times its loss.

**Cause.** Crossed cells are turned after the last iteration, which keeps the tensor but not the regulariser.

**Fix.** If any cell was crossed, the regulariser is summed again over the written fields. The history keeps the search's own loss.

**Test.** `test_the_loss_is_that_of_the_written_fields_after_fibres_were_turned`, and the case `loss_is_not_that_of_the_fields`.

**Cost.** None. A continued fit still starts from that higher loss.
