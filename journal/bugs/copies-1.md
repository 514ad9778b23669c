# copies-1: after any restart, a gradient's maps took their room twice

**Found** by a model that tested the fixes of copies. The fix of [ledger-3](ledger-1.md) caused it, so no release has it.

**How it showed.** Each disk had room for a result and a third more. After an idle node was restarted, the job stayed at `finishing` for ever.

**Cause.** An epoch that has seen a loss writes its early maps again. They got a new save's number, and the early ones stayed until the job ended.

**Fix.** They are written again as the same items, so a disk that has a sound copy only checks it. The result waits for that.

The case held already before this, twice in two runs: since [recovery-4](recovery-4.md), a result that finds no room frees the job's earlier items. But that gives up the saved step, and only once the disks are full for every job.

**Test.** `SecondCopies.MapsThatWereNotLostTakeNoMoreRoomForBeingWrittenAgain`, and the case `rewritten_maps_block_the_result`.

**Cost.** The order to keep registers has one more field.
