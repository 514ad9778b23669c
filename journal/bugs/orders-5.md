# orders-5: four of five keepers restarted beside a `restore` that was only cut off

**Found** as a lead by a model that tested the operator's tools. It was shown on the model of etcd only.

**Seen.** The restoring keeper is cut off as it founds. After a minute the other four go on without it. Nodes on its side of the cut can join it, so both sides could save.

**Cause.** A silent keeper of five counted as a bad disk, even if the others had noted its order.

**Fix.** They wait for such a keeper, as three do.

**Test.** `Lines.ButNotWithoutOneThatWasCutOffAsItRestored`.

**Cost.** If that machine is gone for good, start an empty node of its name, or give the order again elsewhere.
