# residue-6: a job deleted its saved step for room, and a crash then reran everything

**Found** by a model working as a tester, from a known suspicion.

**How it showed.** Reverse step 512 of 3,000 was shown as saved. Other files left the result no room, and 4 s later the shown step was forward 0. A crash then redid up to 12,528 steps.

**Cause.** `SaveTracker::make_room` dropped all of the beat's items at once, whether or not less would have done.

**Fix.** After 4 s the job frees only what unrecorded saves have left, and the checkpoints behind its saved step. That step can still be resumed from.
The step itself goes only after a further 30 s, or as long as the evaluation has run. That is the wait for a missing piece, and for the same reason: it at most doubles the cost. Then the earlier beats go.

**Test.** `FullDisks.AResultTakesTheSavedStepsRoomOnlyAsTheLastResort`, and `saves/job_deletes_its_save_and_crashes`.

**Cost.** A result that does need the saved step's room comes at least 30 s later, once in an epoch.

**Left.** That last resort remains, since the job would otherwise hang. A crash after it still costs the beat, or the evaluation. The case keeps the disks full for 30 s. It was expected to fail with 40, but held with 55 and with 90, for a reason that was not traced. So only the unit test shows the last resort.
Only reserving the result's room on the disks at the job's start would end this. That was not tried.
