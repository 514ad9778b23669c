# hunches-1: a first head let the next leader free a forgotten job's folder

**Found** by a model, from reading. The simulator then showed it.

**How it showed.** The heads had been removed, and the records were old. The leader died just after its first head, and its successor deleted a job that nobody had removed.

**Cause.** That head is written before the jobs' folders can be listed, yet all ids that it lacked counted as removed.

**Fix.** It gives 0 as its last id, and so speaks of no removal.

**Test.** `ClusterArchives.AFirstHeadIsNoProofOfARemoval`.

**Cost.** A restore from that very head brings back removed jobs whose folders are still there.
