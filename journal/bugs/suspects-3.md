# suspects-3: `run` said that the archive had a state that was never written

**Found** by a model that tested a review's suspicions.

**How it showed.** The furthest entry was cut off, and the run resumed from the one before. After a change of leader it said that the archive had beat 3, and the next run took up beat 2.

**Cause.** A write ended with success if a listing had the name of another writer's entry that was as far. Only the dead leader knew that one to be damaged. The inputs were trusted by name too.

**Fix.** `Writer::begin` reads such an entry back, with all its pieces, before it relies on it. If that fails for any cause, it writes its own.

**Considered.** Recording the unsound stamps with the job. That misses damage which no leader has met.

**Test.** `Archives.ANewLeaderDoesNotCountOnADamagedResult`, and `archives/state_is_called_archived_but_is_not`.

**Cost.** Each resumed run, and each new leader, reads the inputs in a job's own archive once. A run that trails another reads that one's entries where it would have written its own.
