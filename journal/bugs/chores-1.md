# chores-1: one damaged inode on one keeper stopped a restart

**Found** by a model that tested real nodes on ext4.

**Seen.** After a power cut, one file under one keeper's `records/` can't even be looked up. Three running keepers served nothing, and `status` waited for that one. With a damaged inode in etcd's own folder, it was the next restart that hung.

**Cause.** Only a `Failure` counted as damage, and `std::filesystem` throws another type. So the node never finished reading its disk, or ended. A folder that could not be deleted stayed as `trash`, and made each later removal fail.

**Fix.** Any error in reading those files counts as a damaged disk. Trash that can't be deleted stays, and the next takes another name.

**Test.** `Damage.OneFileThatCannotBeReachedHoldsUpNoRestart`, and the case `keepers/damaged_inode_stops_the_restart` with each of its seven files. All failed before. Only the case's `db` tests the trash.

**Cost.** An etcd folder whose note of its version can't be looked up is read without that check.

**Left.** Such a file can't be replaced, so that disk counts as bad at each restart until it is repaired. `status` warns only if its etcd can't start. By reading, a keeper that can't start etcd still holds up a restart if it alone has the last write.
