# vault-1: a job that a backup brought back was shown as archived, and was restored as cancelled

**Found** by a model that tested the operator's tools.

**How it showed.** A cancelled fit was revived by `records restore`. `status` said `has: iteration 20`, but nothing was written. After the loss of every machine it came back cancelled.

**Cause.** An unfinished job's folder was not searched for ends. The writer took the old end for a rival that had come further, and a restore preferred any end.

**Fix.** `JobFolder` reads the ends, and works out which record a restore would give. If that is not the present one, the job is behind. An unfinished job then writes its inputs again, and such an entry outranks all earlier ends (`outranks`, which the restore uses too). For results that went too far: see [shelves-1](shelves-1.md). The leader confirms its term after the look, or a deposed one could outrank its successor's result.

**Rejected, on paper.** Deleting the old end: it may be a result that undoing the restore needs. A mark that withdraws it: an undo would have to remove the mark, and a removal can land late.

**Test.** `ClusterArchives.AFitThatABackupRevivesComesBackUnfinished`, and `archives/revived_fit_is_never_archived`.

**Cost.** A revived job's inputs are written once more. Each look at a folder takes one more write to the records.
