# vault-9: a stopped fit came back running

**Found** by a model that tested the operator's tools.

**How it showed.** `stop` was confirmed, the archive was said to be up to date, and every machine was lost. The restored fit ran on towards its 5,000th iteration.

**Cause.** Only the inputs' entry had the job's record, from before the `stop`. A stopped fit never counted as behind.

**Fix.** As in [vault-1](vault-1.md), the job is behind until that entry has been written with the present record. It is also behind while its last save is beyond the archive's. What it saves after the `stop` is still not archived, since a backup may revive the fit without one.

**Test.** `ClusterArchives.AStoppedFitIsBehindUntilItWouldComeBackStopped`, and `archives/stopped_fit_runs_on`.

**Cost.** `stop` writes the fit's inputs once more.
