# keepers-7: after a restore, a sound job was refused for good while added machines were off

**Found** by a model that tested the fix of [leads-1](leads-1.md), which caused it.

**Seen.** A backup was restored on a keeper with no copy. The machines that had been added since booted 80 s later, and the job whose input they held had been refused and released.

**Cause.** After any setback, an input that no known member had for 60 s was taken for freed. But such records may not know the holders, and a disk may be mounted late.

**Fix.** An input is given up only on evidence: the records that `restore` replaced are later, and show that the job was removed. Any other job is stranded, and goes on when a copy returns.
That also covers `accept-loss`, four of five keepers, and going back to an earlier life. Fetching the list of nodes from another keeper would have covered only the case.

**Tests.** `SavedSteps.AfterASetbackOnlyAJobThatHadBeenRemovedGivesUpAnInput` and `Setbacks.OnlyAJobThatHadBeenRemovedMayHaveLostItsInputs`.

**Cost.** After a restore on a node with no later copy, a job whose input was rightly freed holds up its queue until it is cancelled. Its status says so.
