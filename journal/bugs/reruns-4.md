# reruns-4: a restore may unpack pieces into the cluster's former life

**Found** by a model that traced the long cases which failed on aa133d33.

**How it showed.** Three emptied nodes had formed a new cluster, and a fit was restored from the archive. In 14 of 99 restores on overloaded cores, with the data on tmpfs, a node then warned of files "from another life of the cluster". In one of these the fit was `refused`, since "no copy is left" of an input. The leader at once began to read the archive again, which still had everything. That run was not followed further.

**Cause,** by the logs and by reading. The leader sends a node its errands as soon as it has admitted it. `Agent::receive` runs an `ArchiveOrder` even if the node's view is still that of the replaced cluster. Two such nodes store a piece under the former life's name, confirm it, and disown it when the new view comes. Neither that path nor `src/archive` has changed since 65b86d12, which was not run.

**Fix.** A node that has left a line starts no errand until it has the new leader's view (`Agent::run_errand`). The leader already sends an errand again if a node does not have it.

**Tests.** `Forked.ANodeThatChangesLineRunsNoErrandUntilItHasThatLinesView`, and `archives/restore_unpacks_into_the_former_life`, which is racy. That failed 3 of 3 before the fix, once on a real disk. With the fix it was run once, and held through its 40 restores.

## The cases that failed
The long run's own output was not yet there, so these are the causes of repeats.

| case | runs | what was seen |
|---|---|---|
| `archives/damaged_iteration_in_the_archive_is_not_mended` | 32 unchanged, and all held | Altered copies failed in two ways: by this bug, and because the fit ended before a starved client saw it run. The case now accepts an ended fit, if its recovery began at the shown iteration or later. This bug can still fail it |
| `keepers/two_leaders_take_turns` | 3 held, and the control | The long run's build had no simulator. The same holds for `disks/shown_step_has_one_copy` |
| `keepers/lost_disk_makes_running_nodes_restart` | 5 of 13 held, and 8 gave no verdict | In five, `status` showed no step in 60 s while the machine's disk stalled. In three the epoch ended for silence, before a restart could be named |
| `disks/later_inputs_lock_out_a_running_job`, `disks/backward_pass_is_unsaved_after_full_disks`, `saves/job_finishes_beside_a_fallback` | 3 each, and all held, most on tmpfs | They had failed during that stall |
