# checker-4: a lost result showed as done again under a new leader

**Found** by a model working as a tester of 0.6.0.

**How it showed.** All copies of a piece were deleted, and the job showed as refused. One node then stood still and the leader restarted. The job showed as done.

**Cause.** The verdict was only in the leader's memory, and a search that a silent node leaves open gives none.

**Fix.** The job's record has the verdict, in a new last field. It goes when a search finds all the pieces.

**Test.** `FourMachines.ALostResultShowsAsRefusedUntilACopyReturns` now restarts the leader while a node is silent.

**Still open.** The case held when this was mended, by the fixer's report. On 1f2b97ca it fails in 7 runs of 7: the job stays refused, but `result` is still waiting for the dead leader's machine after 25 s. We have not looked for the commit that changed this. `Link::get_piece` waits while any possible holder is silent, and `GetResult` does not end that wait for a job whose record says that its result is lost.
