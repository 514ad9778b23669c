# receipts-6: one job of a pair waits after a loss

**Found** by a model working as a tester.

**How it showed.** One of six nodes died, and one fit of a pair waited for all of the other. It is open, and no fix has been tried.

**Cause.** `shares_of_a_pair` counts on a tenth of each node's memory for a lost node's blocks, but of six nodes each heir gets a quarter more.
In the case, the two fits need 950 MiB at the least, and the five survivors have 880. So no placement after the loss can cure it. Refusing such a pair would make one fit wait with no fault at all.
The case's sizes `between` and `three` are not traced.

**Test.** `receipts/half_of_a_pair_waits_after_a_loss`, which is expected to fail.
