# second-7: a job of many beats never ended on disks that held its result nearly twice

**Found** in 0.6.0 by a model working as a tester. With 31 MiB on each disk it ended, and with 33 to 36 it waited for good.

**Cause.** A saved step holds the finished beats' maps, and the result writes them again. The claim for a step left them out.

**Fix.** The claim counts them.

**Test.** `UnsavedStretches.AJobsOwnSavesLeaveRoomForItsResult`, which now has 24 beats, and holds the claim against the bytes that are written.

**Cost.** On such disks the job saves no step, and says so. Writing each map once would let it save, and was not built.
