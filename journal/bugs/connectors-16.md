# connectors-16: a future on Slurm archived nothing at the notice

**Found** by a model that worked as a tester.

**How it showed.** After 20 s of a gradient under `submit(...).result()`, the archive had no step.

**Cause.** Only `run`, on the main thread, handled SIGTERM.

**Fix.** A temporary `Cluster` on Slurm or with an archive handles SIGTERM and SIGHUP for as long as it is open, unless the program has a handler. It asks the leader for the unfinished jobs, and parks all that have an archive, whichever thread or process submitted them. `close()` and the program's exit park them too, which covers a handler of the program's own.

**Test.** `test_a_notice_archives_a_step_whoever_waits`, and the case `future_on_slurm_parks_nothing`.

**Cost.** Closing a cluster with unfinished futures waits for their archive. Python runs the handler only between its own instructions, so a long call into another library delays it.

Python lets only the main thread set a handler. A `Cluster` that another thread makes still has none.
