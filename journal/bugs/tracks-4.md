# tracks-4: a job with a vest of electrodes froze the node that drove it

**Found** by a model that tested wide jobs.

**How it showed.** A forward job with 252 electrodes and 4,000 samples took 10 s on one thread. On ten nodes it was in epoch 7 after 90 s, and sound nodes were marked down.

**Cause.** A node that had finished a stage sent its totals, a million exact sums, with every report. For each report that it heard, a parent added all its children's anew, on the event thread. The stage that hands the totals back was repeated five times a second as well.

**Fix.** `worker/stage_totals` adds each block's and each child's totals once, and large ones on the compute pool. The first node rounds the shares there too, so the driver gets plain values. An order says whose totals have come. Until then, large totals and stages are repeated only after a pause that doubles (`Repeats`). Those under 64 KiB are repeated as before.

**Tests.** `Signals.OfAVestCrossASlowLinkOnceAndALossyOneAgain`, `StageTotals.*`, and `overload/electrode_vest_never_ends`, which now ends in 9 s, in epoch 1.

**Cost.** Three fields in orders and reports. If a connection is reset under large totals, they come again after 0.4 s, and a second more for each 5 MB.

**Wrong guess.** A later report without the totals would prove their loss, with no timer. But short messages overtake long ones.

**A second cause.** With over 2^21 electrodes times samples, a job still stood idle, even on one node (`overload/long_vest_never_ends`). `decode` takes no longer list, so the totals now travel as bytes. Its test is `StageTotals.ReachTheDriverHoweverManySamplesThereAre`.
