# ledger-7: nearly full disks restarted a finished job

**Found** by a model that tested the core against its promises. The fix of [network-4](network-4.md) caused it, so no release has it.

**How it showed.** No disk had room for a job's result. After 10 s the job went back to step 0 on another node, since its own "can't reach the disks that it needs".

**Cause.** Every refused write counted towards a node being stuck.

**Fix.** A write that only full or failing disks have refused says so, and does not count.

**Test.** `SecondCopies.AJobStaysWhereItIsWhileNoDiskHasRoomForItsResult`, and the case `nearly_full_disks_restart_a_job`.

**Cost.** None.
