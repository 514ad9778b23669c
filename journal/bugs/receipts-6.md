# receipts-6: one job of a pair waits after a loss

**Found** by a model working as a tester.

**How it showed.** One of six nodes died, and one fit of a pair waited for all of the other.

**Cause.** `shares_of_a_pair` counts on a tenth of each node's memory for a lost node's blocks, but of six nodes each heir gets a quarter more.
In the case, the two fits need 950 MiB at the least, and the five survivors have 880. So no placement after the loss can cure it. Refusing such a pair would make one fit wait with no fault at all.
The case's sizes `between` and `three` are not traced.

**Fix.** [Units](../units.md) replace pairs, and a unit is counted so that its job has a plan after one loss.

**Test.** `sharing/running_job_waits_after_a_loss` has the same jobs and machines as the first case, which asserted that there was a pair.
