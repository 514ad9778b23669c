# leads-10: a leader that woke after 10 minutes made a removed job again

**Found** by a model, following up suspected losses.

**How it showed.** A submission lay unread in a paused node's socket. Its caller got an id from the next leader, and removed the job. When the node woke, after the token had been forgotten, the job appeared again.

**Cause.** A removed job's token is kept for 10 minutes, and nothing told how old a submission was.

**Fix.** A submission names the cluster's last job before its first try. The leader takes it only if it still knows the token of every job since. Otherwise it answers with its own last job, and a caller that is still there repeats the call with that. So no sound submission is refused, however long its upload took. This needs no clock and no new record. Dropping unread requests after a pause would have missed a copy that the network held.

**Test.** `Calls.NorDoesACopyThatComesAfterItsTokenIsForgotten`, and the case `old_submit_brings_a_job_back`.

**Cost.** One more field in `View`, `Submit` and `Submitted`.
