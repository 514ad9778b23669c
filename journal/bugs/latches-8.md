# latches-8: a disk that stays full ends its keeper

**Open.** **Found** by a model working as a tester.

**How it showed.** Another program kept the keepers' disks full, and all members ended within about 70 s. `keepers/steady_writer_takes_a_keepers_reserve` failed in 1 run of 3 for that reason.

**Cause.** etcd writes a small new file for each snapshot, and panics if it can't. The fix of [seats-2](seats-2.md) reserved nothing for that.

**Not built.** These lost on paper.

| option | why not |
|---|---|
| Allocating the file ahead | Its name holds an index that is not known ahead, and etcd truncates it |
| Freeing a ballast just before | The other program takes that room first |
| Rarer snapshots | That only puts the end off, and etcd keeps all entries since the last one in memory |
| Snapshots in memory | The log can't be read without them after a power cut |

**Cases.** `keepers/snapshot_ends_a_keeper_on_a_full_disk`, and the steady writer's, which holds if it ends before a snapshot is due.
