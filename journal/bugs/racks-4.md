# racks-4: after the first machine had handed over, nothing counted as saved

**Found** by a model that worked as a tester.

**How it showed.** A cluster's only machine got notice, and two others joined. All pieces reached them, yet in 4 of 6 clusters `submit` gave `saved: false` from then on.

**Cause.** The node exited before it had offered its word that its pieces have two copies. That offer was also made only once, so one lost message had the same effect on a node that stayed.

**Fix.** The leader's news show whose word it still waits for. The node repeats its offer until they don't, and only then has it handed over.

**Test.** `FirstMachine.LeavesOnNoticeOnlyOnceItsSecondCopiesAreRecorded`, `FirstMachinesWord.*`, and `keepers/first_machine_leaves_and_nothing_is_saved`.

**Cost.** One more field in the leader's news.
