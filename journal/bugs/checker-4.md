# checker-4: a lost result showed as done again under a new leader

**Found** by a model working as a tester of 0.6.0.

**How it showed.** All copies of a piece were deleted, and the job showed as refused. One node then stood still and the leader restarted. The job showed as done.

**Cause.** The verdict was only in the leader's memory, and a search that a silent node leaves open gives none.

**Fix.** The job's record has the verdict, in a new last field. It goes when a search finds all the pieces.

**Test.** `FourMachines.ALostResultShowsAsRefusedUntilACopyReturns` now restarts the leader while a node is silent.
