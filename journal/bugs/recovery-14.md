# recovery-14: `dense_reruns` counted twice

**Found** by a model that tested recovery.

**How it showed.** A job that went back to its start reported 2 for 1. Its digest was right.

**Cause.** Going back cleared the evaluation's dense beats, but kept the job's count.

**Fix.** The evaluation has its own count, which is added when it ends.

**Test.** `UnsavedStretches.ADenseRerunCountsOnceThoughItsBeatIsLost`, and the case `dense_reruns_counted_twice`.

**Cost.** One field in a save.
