# clients-17 and leads-3: `run` removed a result that its caller did not get

- **Found by** a model, testing the clients (clients-17), and another that followed up leads (leads-3).
- **How it showed.** Ctrl-C just as a fit ended left nothing. And a result whose copies were only away was removed when its download failed.
- **Cause.** The removal and the closing lay outside the `try` that keeps a result. What was kept followed from the state `done`, which a lost piece turns into `refused`.
- **Fix.** `Client::end` is the one way in which commands and Python end a job. It keeps whatever has a result's or a preview's record. One `try` lasts until `run` returns, and writes a result that is in hand to a folder. `adhex run` also writes a result that was ready when Ctrl-C came, and an interrupted `verify` or `bench` leaves one on its cluster.
- **Test.** `test_a_fault_at_any_call_of_a_run_loses_no_finished_fit` puts a fault before and after each call. The finder's case aims at a moment, and held once on the unfixed program. `test_a_run_keeps_a_result_whose_pieces_are_away`.
- **Cost.** `JobStatus` has `has_outcome`. A late Ctrl-C leaves a folder in `TMPDIR`.
