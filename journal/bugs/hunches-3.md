# hunches-3: a hung archive was named after 50 s, and not 20

**Found** by a model that checked a load against the promises. The fix of [outside-4](outside-4.md) caused it.

**How it showed.** `status` gave no warning within 25 s, and did not count all jobs as behind.

**Cause.** An error was told only once the stand-in had hung too.

**Fix.** A hang is told once the stand-in has had 2 s, for a job's own archive too.

**Test.** `OneThatHangsIsNamedWhileOtherNodesStillTry`, in `Archives` and `ClusterArchives`.

**Cost.** If one mount hangs and its stand-in is slow, the warning comes though the write then succeeds.
