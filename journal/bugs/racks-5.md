# racks-5: a cluster that was made with one machine could not be drained back to one

**Found** by a model that worked as a tester.

**How it showed.** The second node stayed `draining` with all its pieces, though it had lost its seat.

**Cause.** The store wanted two machines to stay, and the keepers one.

**Fix.** Both ask `fewest_machines`. It is one only if the cluster was made so, and the operator has drained or forgotten all others. A machine that is down or has notice keeps it at two.
A node that leaves one machine behind is drained once that machine has checked each piece. It deletes nothing, so no copy goes until the operator takes the disk away. Simply lowering the store's number would have deleted second copies while a cluster moved to new machines one at a time.

**Test.** `FirstMachine.MayBeLeftAloneByADrainButNotByNoticeOrWhileAnotherIsDown`, and `keepers/drain_back_to_one_never_ends`.

**Cost.** One more field in the view. The remaining machine serves its results, but saves nothing until a second joins, as before.
