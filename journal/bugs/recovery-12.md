# recovery-12: a node with a hung computation did not end on SIGTERM

**Found** by a model, in a review of recovery.

**How it showed.** It was still there after 80 s, and held its data folder. Restarting is the manual's cure for such a node.

**Cause.** The node joined every compute and disk thread.

**Fix.** Once its event loop has ended, by a signal or an error, the process exits within 10 s whatever still runs. Nothing relies on a clean stop.

**Test.** `RealHostDeathTest.EndsItsProcessThoughATaskNeverDoes`, and the case `hung_node_ignores_sigterm`.

**Cost.** None.
