# orders-11: `status` can warn of a fork though nothing is lost

**Open.** Seed 2759 of the keepers' model found it, the only one of 10,000. Real nodes have not shown it.

**Cause.** See [the leads](../leads-records.md). No fix was tried: it needs a further step before a second keeper's vote, and each late change to the keepers had brought new bugs.

**Test.** `keepers/model_shows_a_false_fork`, which is expected to fail.
