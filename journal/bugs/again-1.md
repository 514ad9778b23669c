# again-1: one node of an old release locked the operator out again

**Found** by a model that ran the earlier bugs' long cases. It is [operator-14](network-10.md), come back.

**How it showed.** A machine was off during an upgrade, and booted with the old program. Four sound nodes served, yet `status`, `submit` and `result` failed with "a certificate has the unknown role 'owner'".

**Cause.** `os::Race` passed over a node only if its hello named another version. It took any other refusal for a verdict on the user, which every node would give. An old node refuses the newer role before it says hello.

**Fix.** Every refusal of a connection is one node's miss. It ends a call only if no node greets and most of those asked refuse, as was the rule for versions. The exception `OtherVersion` is gone.

**Test.** `test_a_client_passes_over_a_node_of_another_version`, with a node that refuses instead of greeting, and `upgrades/one_old_node_locks_clients_out`.

**Cost.** A revoked user's command asks up to 32 nodes before it fails, and waits some seconds if one is silent. It also finds any node that has not yet been restarted with the revocation.
If most listed nodes are off, the command fails only after 10 s, as for an outage, and names the revocation as its last try. A client that had already made contact keeps trying.
