# recovery-9: a step was shown as saved while it was on one machine

**Found** by a model, in a review of recovery.

**How it showed.** 0.7 s after a machine was lost, `status` showed a later reverse step as saved. 28 checkpoints that it needed had one copy, and a second loss took the step.

**Cause.** A save takes over earlier checkpoints as complete. Repair began after 3 s, and was paced.

**Fix.** Nodes survey at once after a change, and make the checkpoints' second copies first and unpaced. Their reports ([operator-12](operator-12.md)) name the jobs that have a piece on one machine. Such a job goes on recording, but `status` keeps its earlier step until all reports clear it. That step is in the job's record, so a new leader shows it too. Inputs are not counted as a job's pieces here: they have three copies, and `status` warns of them. [A later fix](ledger-1.md) replaced the reports by lookups.

**Test.** `Repair.ALaterSaveIsRecordedButShownOnlyOnceTheJobsPiecesAreOnTwoMachines`, `Copies.ThatLackAreReportedFromTheChangeUntilTheyAreMade`, and the case `saved_step_has_one_copy`.

**Cost.** Second copies compete with a recovering job for links and disks, also when a node only restarts. The shown step stands still after any change of the members until every node has counted, which takes some 15 s with 400,000 pieces on a node.
