# promises-5 and recovery-10: going back for a missing checkpoint

**Found** by a model, that checked a record of clients' requests (promises-5), and by another in a review of recovery (recovery-10).

**How it showed.** Two holders of a checkpoint were cut off for 45 s, and the job freed its saved step though both copies were sound. When both were gone for good and another node restarted every 20 s, the job never went back at all.

**Cause.** A fallback was an ordinary save, which frees all that it does not name. The wait before it was counted by one epoch's driver.

**Fix.** The leader holds the save that a fallback leaves, in `state/reserve/ID`. Notices keep its items, and `status` shows its step, until a new save passes it. The leader looks for its pieces every 2 s. If all are found, a new epoch goes on from it, at most three times, so that holders that come and go can't stop the job. The start of the wait is in the job's run record, and only a new save or such a return clears it.

**Test.** `GoingBack.*`, `Endings.TheWaitForHoldersOutlastsEpochsAndLeaders`, `SavedSteps.TheWaitForHoldersGoesOnFromEarlierEpochs`, and the cases `two_holders_away_lose_the_save` and `wait_for_lost_copies_never_ends`.

**Cost.** Two saves take room on the disks until the old one is passed. The records have a new key and two new fields.

The held save was first written in the fallback's own transaction. Two large saves would not have fitted one, so it is written just before.
