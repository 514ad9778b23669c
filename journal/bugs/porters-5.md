# porters-5: no result could be fetched while all nodes had notice

**Found** by a model working as a tester.

**How it showed.** `result` kept calling a forgotten machine, though `status` answered. 0.4.0 has it.

**Cause.** With no node that takes new copies, the client asked only the listed ones for a piece.

**Fix.** It asks those that it would ask about a job.

**Test.** `Routes.AskDrainingNodesForAPieceThoughTheyAreNotListed`, and `keepers/draining_nodes_serve_no_result`.

**Cost.** None.
