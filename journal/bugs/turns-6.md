# turns-6: a tiny upload waited for another user's long job

**Found** by a model working as a tester. The fix of [suspects-11](suspects-11.md) had caused it.

**How it showed.** Ana's result took two thirds of the disks' room, and most of it was written. Ben's input of 1 KiB waited 183 s, until her job had ended.

**Cause.** Uploads had to leave room for a running job's whole result, although the room already lacked what the job had written.

**Fix.** They leave room for the result of the rest of the job: the beats, or a fit's kept iterations, that are not saved yet. About the last 15 s of work count as unsaved, since the nodes' offers may not show them.

**Tests.** `FillingDisks.InputsLeaveNoRoomForWhatAJobHasWritten`, and `turns/tiny_upload_waits_for_anothers_long_job`. No test has a fit.

**Cost.** Each upload has the leader size the running jobs' results again.

**Left.** The leader knows only of saved beats. The frames of a beat under way, and all that a job without saves has written, still count twice. So if those take over about half of the room, uploads wait for the beat or the job to end. A cure needs the driver to report the bytes that it has written.
