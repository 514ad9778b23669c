# latches-4: `restore` can take a new machine for a keeper

**Found** by a model working as a tester.

**How it showed.** Two of three keepers were late, and a new machine had the address of one. `restore` exited with 0, and a job was saved. The restoring node then lost its disk, and the old records came back without that job.

**Cause.** Only a restart asked whether a node fills its seat. An order went by names.

**Fix.** To an order, an impostor is silent (`Scene::report_of`). The new line has no seat of that name, so its roster keeps the replaced keepers' seats (`Past::replaced_seats`), and only a node that fills one counts as told.

**The same rule, for a node that is no keeper.** The tester noticed that `restore` there needs two of three keepers' disks, where the manual said one. The code was right: with one, losing that disk lets the other two restart the old records. But it took two of five as well, which two bad disks undo. It now needs half of the replaced keepers, and the manual says so.

**Tests.** `Lines.NorIfANewMachineAnswersInALateKeepersName`, `NorUntilMostOfFiveKnowOfAnOrderOnAnotherNode`, and the case `keepers/restore_takes_a_newcomer_for_a_keeper`.

**Cost.** A machine that replaces a keeper counts for `restore` only with `--name`, as for a restart. The roster has one more field.
