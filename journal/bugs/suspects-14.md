# suspects-14: a kill early in `run` left its temporary folder

**Found** by a model that worked as a tester.

**How it showed.** Runs that were killed in their first tenth of a second left their folder, with the cluster's keys.

**Cause.** Local nodes remove the folder, so nobody did before one had started.

**Fix.** The folder's name is chosen first, and the remover that Slurm's runs had starts before the folder is made. On one machine it is dismissed once the nodes have started.

**Test.** `test_a_kill_before_any_node_has_started_leaves_no_folder`, and `nodes/early_kill_leaves_a_folder`.

**Cost.** One more short process, `/bin/sh`, for each temporary cluster.
