# receipts-4: a job stays on its only node, however slow

**Found** by a model working as a tester.

**How it showed.** Other processes took 19 twentieths of a node's core, and no node was idle. Its job stayed. It is open, and no fix has been tried.

**Cause,** by reading. `Placer::better` lets a job claim busy nodes only if it holds under half of its due, and counts its threads whatever their pace.

**A cure** would count them by their pace, and keep `least_harmed` off such nodes. It must also keep each waiting job from starting on the slow node only to move on, and jobs from moving about when all nodes are starved.

**Test.** `receipts/starved_node_keeps_its_job_on_a_busy_cluster`, which is expected to fail.
