# duties-6: the old keepers restarted past a `restore` that had saved a result

**Found** by a model that tested the operator's tools.

**Seen.** The network splits as a `restore` founds, and a node on its side becomes the second keeper. After a power cut that costs the restoring node its disk, the old keepers restarted the records from before, and a saved job was gone.

**Cause.** They had noted the order with its one seat, and an empty disk in that seat let them pass it. None had heard that it was founded.

**Fix.** The order's roster names the keepers that noted it. It gets no second voter, and so saves nothing, until one of them knows of its line; two, if more than two noted it. Forgotten nodes are not waited for.

**Tests.** `Lines.ARestoreSavesNothingUntil...`, and the case `keepers_pass_a_restore_that_has_saved`. The case took for granted that a job is saved during the split. It now heals the network if no second keeper comes.

**Cost.** During such a split `submit` waits, and `status` says why. A field is appended to the roster.

**Left.** Such a `restore` exits with 0, and is undone if its node's disk is lost before the split heals. Nothing was saved by then. See [admin-11](admin-11.md).
