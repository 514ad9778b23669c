# orders-2: sound keepers gave way to records that a stale node had joined

**Found** as a lead by a model that tested the fix of keepers-5. It was shown on the model of etcd only, from a disk that the test prepares.

**Seen.** Three serving keepers set their records aside for a lone rival.

**Cause.** A node that leaves a dead line notes it as outlived, and all who follow that line then gave way. But a node that knows only former keepers can take a living line for dead.

**Fix.** A line that is not dead, and of which two voters answer from their own disks, stays apart. One old disk still gives way.

**Test.** `Lines.KeepersThatServeStayThoughANodeHasTakenThemForDead`.

**Cost.** Two old disks of a replaced line are reported as a fork.

**Left.** A keeper that meets the rival while all its fellows are off still gives way, and sets its copy aside.
