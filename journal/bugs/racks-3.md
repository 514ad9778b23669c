# racks-3: a notice to all nodes dismissed keepers that had no successors

**Found** by a model that worked as a tester.

**How it showed.** After SIGTERM everywhere, six machines went from three keepers to one, and eighteen from five to two. With those disks empty, the restart said that too much was lost.

**Cause.** The number of seats followed the machines that did not drain, and a leaver with no candidate was dismissed at once.

**Fix.** A keeper with notice keeps its seat while too few machines stay to take the pieces (`protocol/shrinking`). Only machines that are up count as staying, since a node that has exited on notice is merely down.
Notices don't come at one instant, and that rule alone let a grown cluster go to three seats once three of eighteen had theirs. So a machine now counts for the number of seats until it is forgotten, and a leaver with no successor waits 2 s for other nodes' notices.

**Test.** `Seats.AreKept*`, and `keepers/notice_to_all_leaves_one_keeper` and `..._two_of_five_keepers`.

**Cost.** A keeper with no successor leaves 2 s later. If all machines but one get notice and never return, the last one needs `accept-loss`; before, it shared the records with just one of them.

**Left.** Notices that come seconds apart shrink the cluster step by step, as they must, down to two keepers.
