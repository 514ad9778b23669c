# labels-14: old nodes outvoted one that was slow to greet

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** With two listed nodes of another version, one greeting of over 250 ms from the live node ended the command.

**Cause.** Their majority was final at the first try.

**Fix.** While a node is silent, it is final only after 10 s.

**Test.** `test_old_nodes_do_not_outvote_one_that_is_slow_to_greet` in `tests/cluster/test_guards.py`.

**Cost and what is left.** With an old cluster of which a machine is off, the refusal comes 10 s later.
