# checker-4: a lost result showed as done again under a new leader

**Found** by a model working as a tester of 0.6.0.

**How it showed.** All copies of a piece were deleted, and the job showed as refused. One node then stood still and the leader restarted. The job showed as done.

**Cause.** The verdict was only in the leader's memory, and a search that a silent node leaves open gives none.

**Fix.** The job's record has the verdict, in a new last field. It goes when a search finds all the pieces.

**Test.** `FourMachines.ALostResultShowsAsRefusedUntilACopyReturns` now restarts the leader while a node is silent.

**A second cause.** On 1f2b97ca the first case failed in 7 runs of 7: the job stayed refused, but `result` still waited for the dead leader's machine after 25 s. A download took a piece for lost only by its own search, which a silent machine leaves open. We did not look for the commit that showed this.

**Its fix.** A download that can't reach a piece already asks the leader each second whether it is still wanted. It now has the leader look too, and ends with 3 if the job shows as refused. `test_a_result_is_done_only_while_a_copy_is_left` now also fetches beside a dead machine, and waited for ten minutes without the fix.

**Cost.** One search by the leader each second, while a download waits for a silent machine.
