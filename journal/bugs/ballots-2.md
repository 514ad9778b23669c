# ballots-2: a stale copy outvoted the archive

**Found** by a model that tested the fix of [shelves-3](shelves-3.md), which caused it.

**How it showed.** Three nodes saw the archive, and four an old copy of it. New jobs went to the copy, were shown as archived, and were lost.

**Cause.** Between two folders with jobs, the number of machines decided.

**Fix.** The one with a recent head wins: a head of this cluster, from the recorded term of [shelves-5](shelves-5.md) or a later one. If both have one or neither has, and two machines see each, neither is used.

**Test.** `ClusterArchives.AStaleCopyDoesNotOutvoteTheArchive`, and `keepers/stale_copy_outvotes_a_sound_leader`.

**Cost.** While two machines see a copy from the last term, the archive fails, with a warning, and jobs are behind.

**Left.** Such a copy still wins if only one machine sees the archive.

**Since replaced** by the fix of [seams-3](seams-3.md).
