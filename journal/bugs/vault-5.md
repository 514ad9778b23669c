# vault-5: one node without the mount made a restored fit start again

**Found** by a model that tested the operator's tools.

**How it showed.** The archive had iteration 20, and one new node had an empty `archive/cluster`. The fit began at 0 with no warning, and a result could not be fetched.

**Cause.** One node's word that a pack was missing was believed against the leader's listing. A leader without the mount found the job's folder empty, with the same effect.

**Fix.** A node that does not see [the landmark](vault-6.md) fails its errand, which [goes to another](outside-4.md). No job's folder is read before two machines have seen one head. And only the node that lists can call an object missing or damaged: another's word sends the errand to that one.

**Test.** `ClusterArchives.JobsComeBackWhicheverNodeLacksTheMount`, and `archives/one_blind_node_restarts_a_fit`.

**Cost.** A share that has real damage is read twice, the second time by one node for all.
