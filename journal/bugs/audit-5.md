# audit-5 and clients-11: threads and forked children removed each other's paused jobs

- **Found by** a model, checking a record of clients' requests against the promises (audit-5), and another testing the clients.
- **How it showed.** Gradients of one function failed with "job N has been removed".
- **Cause.** A pass could be evicted while its forward run still went on. A forked child inherited its parent's paused jobs.
- **Fix.** A pass is kept only once its forward run is over, and a removed paused job counts as an ended pause. A forked child forgets all passes.
- **Test.** `test_a_forward_pass_that_runs_is_not_discarded_for_later_ones`, `test_a_forked_child_leaves_its_parents_paused_jobs_alone`.
- **Cost.** A child's backward pass runs the forward pass again.
