# labels-13: one Ctrl-C lost a preview or a doubted result

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** A Ctrl-C or SIGTERM while `run` wrote `OUT-preview` or `OUT-doubted` ended it, and the temporary cluster went with the only copy.

**Cause.** The interrupt was caught as a failure to write.

**Fix.** It writes again, as for any result. A second one gives it up.

**Test.** `test_one_interrupt_loses_nothing_that_is_put_aside` in `tests/cluster/test_delivery.py`.
