# seats-2: a second zone that is too full for etcd blocks `remove` and `result`

**Open.** **Found** by a model that tested the fix of [witness-1](witness-1.md), which caused it. That fix stays, since it prevents a loss.

**Cause.** Every reply about a job waits for a witness, also for a read or a removal. Draining the full nodes ends the wait.

**Done so far.** `status` names the missing witness beside a full zone too, which it had left out.

**Not tried.** A read needs no witness if its record had one, but a new leader does not know that. A removal would have to free its pieces on a record that one zone's loss can undo.

**Test.** `seats/full_zone_forbids_remove`, which still fails.
