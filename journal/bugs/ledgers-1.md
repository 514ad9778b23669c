# ledgers-1: forgetting a dead machine refused a confirmed job

**Found** by a model working as a tester.

**How it showed.** A movie that needed all three disks waited beside a dead machine. `cluster forget` refused it for good, seconds before the successor joined.

**Cause.** `awaits_disks` judged a queued job by the present members. Its twin for memory also asks whether the job has ever fitted.

**Fix.** It asks that too. The job otherwise waits for more nodes, which also keeps dead nodes from being forgotten by time.

**Test.** `Disks.ThatAQueuedJobWasTakenForAreAwaitedAfterTheirMachineIsForgotten`, and `disks/forgotten_disk_refuses_a_confirmed_job`.

**Cost.** If no successor comes, the job holds back its queue until it is cancelled.
