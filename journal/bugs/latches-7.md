# latches-7: a second `restore` can count its own disk as the witness

**Found** by a model working as a tester.

**How it showed.** A `restore` on one of two keepers exited with 1, and a second on the other exited with 0, although the first keeper's disk took no writes. The loss of one disk undid it.

**Cause.** The second order inherited the first one's list of replaced keepers, which named the node itself.

**Fix.** An order takes its own node out of that list, however it got there.

**Tests.** `Lines.NorIfAnEarlierOrderHadReplacedItsOwnNode`, and the case `keepers/second_restore_counts_its_own_disk`.

**Cost.** None.
