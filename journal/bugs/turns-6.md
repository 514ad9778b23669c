# turns-6: a tiny upload waited for another user's long job

**Found** by a model working as a tester. The fix of [suspects-11](suspects-11.md) had caused it.

**How it showed.** Ana's result took two thirds of the disks' room, and most of it was written. Ben's input of 1 KiB waited 183 s, until her job had ended.

**Cause.** Uploads had to leave room for a running job's whole result, although the room already lacked what the job had written.

**Fix.** They leave room for the result of the rest of the job: the beats, or a fit's kept iterations, that are not saved yet. About the last 15 s of work count as unsaved, since the nodes' offers may not show them.

**Tests.** `FillingDisks.InputsLeaveNoRoomForWhatAJobHasWritten`, and `sharing/tiny_upload_waits_for_anothers_long_job`. No test has a fit.

**Cost.** Each upload has the leader size the running jobs' results again.

**Left.** The maps that a job without saves has finished stay in memory until its end, so they rightly count as unwritten. Frames counted twice until [seams-4](seams-4.md).
