# records-6: one keeper whose etcd could not start stopped every restart

**Found** by a model reviewing the records.

**Seen.** After a power cut one keeper had a full disk, or its port was taken. Foundings repeated, and nothing was served.

**Cause.** The keeper ended its life at once, and a founding fails if one of its lives ends.

**Fix.** It has entered, which is all that safety needs, so it keeps its life until the others serve. If it is the founder itself, another node with an equal copy takes over.
Copies seldom have the same revision, since leaders write heartbeats, so they count as equal if their generation, roster and all records but the leader's claim are.

**Test.** `Lines.AKeeperWhoseEtcdFailsHoldsUpNoRestart`.

**Left.** If the failing keeper alone has the last write, the restart waits for it, and its warning names the cause. Passing it over could lose that write beside one old disk.
