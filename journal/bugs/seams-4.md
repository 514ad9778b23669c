# seams-4: another user's uploads took the room of a running job's saves

**Found** by a model working as a tester, who saw it three times and had no control. A second model wrote the case.

**How it showed.** Ana's gradient of six beats ran on disks of 400 MiB. Ben's 23 submissions were all taken. Her last five beats had no save, so a crash would have cost them all.

**Cause.** Uploads left room only for running jobs' results. Saves must leave an eighth of a disk free, and displace no third copy, so they were the first to lack room. A saved beat also counted as written, though its maps are written again for the result.

**Fix.** Uploads must also fit in the room for saves, with their third copies, beside all that the running jobs' saves and results will take (`queues/disk_claims`). A job counts between two epochs too, but not while it waits for nodes or for a piece. Uploads that together take under a thousandth of the room pass, or [turns-6](turns-6.md) would be back.
So uploads no longer bring a job to where its frames take its saved step.
The frames that a job had passed 15 to 30 s ago no longer count as still to be written.

**Tests.** `FillingDisks.InputsLeaveRoomForARunningJobsSavesUnlessTheyAreTiny`, `InputsLeaveNoRoomForTheFramesThatAJobHasWritten`, and `archives/uploads_take_the_room_of_saves`, where 11 of Ben's jobs are now taken. `FullDisks.FramesTakeTheSavedStepsRoomAsTheLastResort` now asserts that the step went, and not within five minutes.

**Cost.** On small disks `submit` waits sooner. Beside a job whose saves need all the room, all but tiny uploads wait for its end. A job's record has two more numbers.

**Not reached.** The size of saves is an estimate, and a node repeats its room for them only after some change. Other jobs' results and checkpoints, and files that are not adhex's, are not held back for a job's saves.
