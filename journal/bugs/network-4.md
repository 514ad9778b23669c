# network-4: a job stayed for ever on a node that could not store its result

**Found** by a model, in a review of the network.

**How it showed.** One node of 32 reached only the leader. A job of 0.1 s was put on it, and never ended.

**Cause.** Only ghosts and orders found cut links, and a job on one node has neither. The write was repeated for ever.

**Fix.** A node that has failed for five limits to write a precious piece, or to read one, says that it is stuck. The leader moves the job off it if two other machines are up and sound, and for a read only if no member is down. It does so at most three times between two saves, and the next save forgives those nodes: at first the job avoided them for good, which would have cost it three sound nodes after a fault that was not theirs. Reporting the holders as silences would not have helped: a cut only keeps two nodes from sharing a job.

**Test.** `Defects.AJobLeavesANodeThatCannotStoreItsResult`, and the case `island_node_holds_a_job`.

**Cost.** If the fault is not the node's, the work since the last save is done up to three more times.

Left: checkpoints that such a node can't write are skipped, so it finds out only at the job's next precious write.
