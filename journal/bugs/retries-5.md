# retries-5: after a restore, a stopped fit's sound inputs could not be read

**Found** by a model that tested the fix of [shelves-4](shelves-4.md), which caused it.

**How it showed.** 0.4.0 had archived a stopped fit. After `restore --archive`, `rerun` found no inputs, and the archive stayed behind for good.

**Cause.** The inputs' entry had the records of the running fit, so it counted as missing. No pieces were read from it, and writing it again needs those pieces.

**Fix.** Such an entry still gives its pieces to nodes that lack them. It is then written again as before.

**Test.** `ClusterArchives.AStoppedFitsInputsComeBackFromTheEntryOfItsRun`, and `archives/restored_stopped_fit_loses_its_inputs`.
