# clients-5: one lost node of a temporary cluster hid all finished results

- **Found by** a model, testing the clients.
- **How it showed.** With one of two nodes killed, every call was refused, though the other node had every piece. `adhex run --nodes 2` wrote nothing of its fit.
- **Cause.** Every call asked for the two nodes that a job needs.
- **Fix.** Only submitting, and waiting for a job that is not released, ask for two. A download needs one. A fit that can't go on leaves its last iteration in a folder: `OUT-preview` for the command. Python's functions replace their own cluster once its node has died. A forked or unpickled client had the opposite fault, and waited for ever for dead nodes; it now sees that their ports have closed.
- **Test.** `test_a_lost_node_leaves_finished_results_and_a_fits_iterations`, `test_a_fit_that_loses_a_node_leaves_its_last_iteration`, `test_functions_replace_their_cluster_once_its_node_has_died`.
- **Cost.** None.
