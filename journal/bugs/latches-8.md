# latches-8: a disk that stays full ends its keeper

**Open.** **Found** by a model working as a tester.

**How it showed.** Another program kept the keepers' disks full, and all members ended within about 70 s. `keepers/steady_writer_takes_a_keepers_reserve` failed in 1 run of 3 for that reason.

**Cause.** etcd writes a small new file for each snapshot, and panics if it can't. The fix of [seats-2](seats-2.md) reserved nothing for that.

**Case.** `keepers/snapshot_ends_a_keeper_on_a_full_disk`.
