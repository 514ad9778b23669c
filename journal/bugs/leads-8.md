# leads-8: a gradient that began on one machine never saved

**Found** by a model that followed up leads.

**How it showed.** Two machines joined. One crash deep in reverse then sent the job back to its start.

**Cause.** An epoch's saving was fixed at its start, and only fits were given a new epoch, since other jobs would have lost their work.

**Fix.** An epoch on one machine saves a step when it is asked to give way, and all jobs are asked when a second machine joins. Saves are not simply switched on, because the new epoch also plans for the disks and for a loss.

**Test.** `UnsavedStretches.AJobOnOneMachineSavesBeforeItGivesWay`, and the case `first_gradient_never_saves`.

**Cost.** One move for each running job. On one machine a job gives way a save later than it did, and keeps at most 2,048 checkpoints.

Left: if the disks can't take that save, the job begins its beat again, once.
