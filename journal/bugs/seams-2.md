# seams-2: refused copy of the same term wins

**Found** by a model working as a tester.

**How it showed.** A refused copy of the archive from the same term takes its place once the true folder fails for some seconds.

**Cause.** The records kept only a head's term, so only a node that listed later heads could stand against the copy.

**Fix.** That of [seams-3](seams-3.md), with its costs: both folders are kept up to date, and the records name their heads.

**Test.** `ClusterArchives.NoCopyPassesForTheArchiveWhileItsLastMountFails`, and `archives/refused_copy_of_the_same_term_wins`.
