# receipts-3: a job that lacked a lost copy held up other queues

**Found** by a model working as a tester. 0.4.0 has it too.

**How it showed.** A gradient that had lost an input showed as `refused`, and kept 343 of 384 MiB. Another user's job of a second was still queued after 90 s.

**Cause.** A stranded job kept its epoch, so that its driver could look for the piece. The scheduler took it for a job that would soon end.

**Fix.** It has nodes only while no other job waits for memory or for its turn (`Scheduler::serve_stranded`). Meanwhile the leader looks for its inputs and its last save. Once those are on two machines, it is a job between epochs like any other. It shows as `refused` throughout.

**Test.** `Sharing.AJobThatLacksALostCopyHoldsUpNoOtherAndGoesOnWhenThatReturns`, and `sharing/refused_job_holds_up_other_queues`.

**Cost.** Giving way loses the work since the last save, and shows as a recovery. Each such job costs a lookup every 2 s.
On one machine, or if a checkpoint stays lost, the copy's return is noticed only when no other job waits.
A new leader does not know that the job was stranded, and places it as any other until its driver says so.

**An attempt that failed.** At first the job showed as `running` whenever it got nodes again, until its new driver had missed the piece.

**Not tried.** By reading, a job that waits for an input whose holders are down also keeps its memory, until they return or are forgotten.
