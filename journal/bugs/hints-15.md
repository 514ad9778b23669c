# hints-15: a clock took a sleeping gradient past its bound

**Found** by a model that followed up other reviews' leads.

**How it showed.** With a clock of a minute the gradient was 3.6e-12 from the dense run's. With ten hours, no dense rerun was made.

**Cause.** The offset was added to the simulated time first, and the residual came from two squares that cancel.

**Fix.** The beat's `clock` is taken off first ([fits-14](fits-14.md)). Taking off the offset instead would have changed every gradient's bits, and left the offset's own rounding.

**Test.** `test_a_clock_costs_a_gradient_no_digits`, and the case `clock_breaks_the_dense_bound`.

**Cost.** None.
