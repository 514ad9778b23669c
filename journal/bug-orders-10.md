# orders-10: a `restore` that no other keeper could note returns with its disk

**Open.** A model found it by reading. It was shown on the model of etcd only.

**Seen.** Neither other keeper can write the note of a `restore`. Its node founds all the same, and dies before it has told anyone. An empty node takes its place, and jobs are saved. If the first disk then returns at a restart, its records replace those jobs, which are set aside.

**Cause.** An order waits only 10 s for its notes, and `check_witnesses` counts those that answer. With no note, the restart adds no mark, so the order's line is the later one. By reading, keepers that take over 10 s to read their disks are as bad as full ones.

**Tried.** `launch_of` can add a mark whenever a keeper answers from another disk than its seat's. The story then holds, as did the other stories and the usual seeds of five models. But by reading, each restart with a replaced disk then sets sound copies aside, and `status` offers to restore them. It was not run on real nodes, and is not in. To refuse such an order would leave no way out for keepers with broken disks.

**Test.** `Lines.ARestoreThatNoOtherKeeperCouldNoteReturnsWithItsDisk` expects the failure.
