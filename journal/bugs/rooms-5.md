# rooms-5: jobs that were submitted side by side filled the disks, and none could end

**Found** by a model that tested the fixes of [rooms-2 and rooms-3](rooms-2.md).

**How it showed.** Eight `submit`s ran at once to an empty queue, with 128 MiB of inputs for disks that held 85. No job had room for its result, and nothing could be removed.

**Cause.** New inputs left room only for the jobs in their queue. A submission is in no queue until its inputs have come, so all eight found it empty.

**Fix.** The leader keeps each upload that it has asked for, with the size of its job's result (`queues/fresh_bytes`). While any is under way, another begins only if all of them fit beside the largest of their results. Otherwise they go in turn.

**Test.** `FillingDisks.InputsThatComeSideBySideLeaveRoomForTheFirstResult`, and `disks/sweep_submitted_at_once_locks_itself_out`.

**Cost.** On nearly full disks, a `submit` that is killed holds up others for half a minute or more.

**Left.** An upload counts for 30 s, and a second for each 5 MB. A slower one, or one that an earlier leader asked for, is not known.
