# keepers-9: a node took its leader for a twin, and never joined

**Found** by a model, once, when `test_nodes_on_one_host_count_as_one_machine` hung under load.

**Seen.** All three nodes restarted under a new machine name. One was refused as a twin, was marked down, lost its seat, and never asked to join again.

**Cause**, from the logs and by reading; the hang was not reproduced. A new leader's first update has the members as they were recorded, its own former site among them, since it admits itself a moment later.
A node that got only that update bound the leader's name to the former site. From then on the leader was a twin, to which nothing is sent. No later update came, since the node was not admitted. The lost seat was a bystander.

**Fix.** Only what the leader says of itself binds its name.

**Test.** `Names.ALeaderThatHasMovedIsNotTakenForItsOwnTwin`.
