# cellars-4: large fit outlasts the notice

**Found** by a model working as a tester.

**How it showed.** With packs of 2 MiB or more, a hanging bucket delays a fit's preview past a notice of 30 s.

**Cause.** A fit at a notice gives up only an archive that has failed, and a write got a second more for each 256 KiB before it counted as failed. A shared folder that hung had the same fault.

**Fix.** A bucket's transfers tell of their progress, so 20 s of silence are a failure at any size. Removals now tell of theirs too. A folder's writes can't, so a notice sends a listing beside the write, and the fit gives up if that hangs.

**Rejected.** Syncing a folder's packs every few megabytes, to see their progress. It slows every write, and fails large ones on a busy server.

**Test.** `RealArchive.ASilentBucketGetsNoMoreTimeForALargePack`, `Archives.OneThatHangsInALongWriteDoesNotHoldAResultBeyondANotice`, and `archives/large_fit_outlasts_the_notice`.

**Cost.** An upload that stands still counts as failed unless its next try soon gets as far: see [attics-3](attics-3.md). It is then written again.

**Left.** A folder that answers the listing and hangs only in a large write looks like a slow one, which is waited for: see [wardens-1](wardens-1.md).
