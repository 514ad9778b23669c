# latches-4: `restore` can take a new machine for a keeper

**Open.** **Found** by a model working as a tester.

**How it showed.** Two of three keepers were late, and a new machine had the address of one. `restore` exited with 0, and a job was saved. The restoring node then lost its disk, and the old records came back without that job.

**Cause.** Only a restart asked whether a node fills its seat. An order went by names.

**Case.** `keepers/restore_takes_a_newcomer_for_a_keeper`.
