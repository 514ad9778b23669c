# residue-1: a node was shown as drained while it held the only copies

**Found** by a model that worked as a tester.

**How it showed.** Three drained nodes were resumed and drained again within a second, while their packets to the leader were lost. `status` called them drained at once. Stopping them lost up to 5 of 12 released results.

**Cause.** The node's word that it was drained named no drain. The leader kept it through `resume`, and took it for the answer to the next drain, in `status` and in the guard of `forget`.

**Fix.** An offer carries the count of the operator's orders that the node had seen. `MemberEntry::is_drained` is the one place that judges, and it wants the present count. Clearing the flag on `resume` would not do, since an offer can come late.
A backup can bring back both the word and its count. So a leader believes only what it has heard itself, and the node tells each new leader.

**Test.** `NodesWord.*`, and `saves/drained_again_loses_results`.

**Cost.** One more field in the offer. After a change of leader, a drained node shows as draining for about half a second.
