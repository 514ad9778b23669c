# porters-2: a confirmed job was refused since its machine had been forgotten

**Found** by a model working as a tester.

**How it showed.** It was queued behind others while the only large machine was away for 11 minutes, or was being replaced. 0.4.0 has it.

**Cause.** The scheduler refused any job that had not started and did not fit. That is meant for jobs that were taken before all nodes had joined.

**Fix.** Only those are refused, as are a temporary cluster's. Others wait for nodes, as a started job does.

**Test.** `Memory.ThatAQueuedJobWasTakenForIsAwaitedAfterItsMachineIsForgotten`, and `keepers/queued_job_is_refused_for_a_forgotten_machine`.

**Cost.** After a cluster has shrunk for good, such a job holds its queue's results until it is cancelled. So does one that can never fit, if the leader changes just as the last node joins.
