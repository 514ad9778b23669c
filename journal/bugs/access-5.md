# access-5: one job's record stopped the cluster, also after restarts

**Found** by a model, in a review of access and guards.

**How it showed.** A job with NaN in `grid.origin`, from a client of the user's own, crashed node after node, and again after each restart.

**Cause.** `validate` checked only the numbers that it named. A NaN became an index in `stencil/cones`. And nothing bounded how often one job may take its nodes down.

**Fix.** `validate_numbers` walks every field of the grid, the parameters and the beats, so a field that is added later is covered too. All must be finite, but a source's window. A new leader holds stored jobs to that as well, before it assigns or upgrades them. It does not run all of `validate` on them: it may lack their plug-in, and an earlier release's sound job may break a newer rule.

A node that crashes in a job's task now leaves a note with the job's id (`os/crash_note`), and offers it when it joins again. The job then avoids that machine, and is refused, with its preview, at the third crash before it has got further. A signal from another process leaves no note.

**Left.** A note is read only when its node restarts, so without a service manager a faulty plug-in still takes every node down once. A crash on the event thread names no job.

**Test.** `CrashNoteDeathTest`, `Endings.AJobIsRefusedOnceItHasCrashedThreeMachinesAndNeverForKills`, `test_crashing_plugin.py`, `MalformedJobs.NoNumberOfTheProblemMayBeInfiniteOrNaN`, `Endings.AStoredJobThatWouldCrashNodesIsRefusedAndNeverAssigned`, and the case `one_record_stops_every_node`.
