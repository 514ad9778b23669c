# operator-7: `restore` got a sound job refused if machines had been added since the backup

**Found** by a model testing the operator's tools.

**Seen.** Six machines were added after a backup, took some of a job's inputs, and were away for 12 s at the restore. The job was refused for good.

**Cause.** The backup set back the list of nodes too, so every member answered that it lacked the piece.

**Fix.** A restore keeps the nodes' records of the copy that it replaces, if that is later, of the same life, and readable. Drains and forgotten nodes so stay as they are too.

With no such copy, the added machines are unknown until they join. The job then shows as `refused` for that time, and goes on: a lasting cluster no longer gives up an input for good ([leads-1](leads-1.md)).

**Test.** `Setback.ARestoreKeepsTheNodesThatWereAddedSince`.
