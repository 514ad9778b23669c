# vault-3: `restore --archive` refused jobs whose machines booted later

**Found** by a model that tested the operator's tools.

**How it showed.** Three small listed nodes were up at the restore, and a large added one came 15 s later. A fit and a gradient, both running before the loss, were refused for good.

**Cause.** An archive has neither a job's runs nor the list of nodes. So the scheduler took the jobs for new ones that had never fitted, and the listed nodes for all there are. Small disks and a missing plug-in did the same.

**Fix.** A job that has not run since a setback waits, whatever the present machines lack (`Scheduler::knows_all_machines`). `status` says what it waits for.

**Rejected, on paper.** Archiving the list of nodes: new machines seldom have the old names.

**Test.** `Setbacks.AJobWaitsForMachinesThatTheRestoredRecordsDoNotKnow`, and `archives/restore_refuses_jobs_of_added_machines`.

**Cost.** A restored job that will never fit holds back the later results of its queue until it is cancelled. That is so even if an upgrade has made it too large.
