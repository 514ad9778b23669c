# orders-6: a disk of an earlier life held up three keepers, of which one was being replaced

**Found** by seed 469 of `ForkFaults.WhatIsAcknowledgedAfterARestoreStays`.

**Seen.** The power fails while a dead keeper's seat is being removed, and another keeper returns with a disk from before a fresh start. Nothing was served until its `records` were moved away.

**Cause.** A restart goes without such a node only if two voters are left, and the doomed seat was not counted. But it votes again in the new generation.

**Fix.** It counts.

**Test.** `Strays.HoldUpNoRestartOfThree...`.

**Cost.** None.
