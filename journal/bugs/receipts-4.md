# receipts-4: a job stays on its only node, however slow

**Found** by a model working as a tester.

**How it showed.** Other processes took 19 twentieths of a node's core, and no node was idle. Its job stayed.

**Cause,** by reading. `Placer::better` lets a job claim busy nodes only if it holds under half of its due, and counts its threads whatever their pace.

A second cause showed in the first try. The node was never found to be slow, since its trials were compared only with recent ones, and busy nodes make none.

**Fix.** If no other node has a recent trial, their last ones count. A job whose only node is slow may go to a share of a sound one, if that is twice as quick.

**Left.** A waiting job may start on the slow node, and move on in its turn.

**Test.** `network/starved_node_keeps_its_job_on_a_busy_cluster`. The job moved after about 35 s.
