# records-7, known-6: full disks stopped the records

**Found** by two models, one reviewing the records and one the known limits.

**Seen.** Results filled three small disks. After restarts etcd could not start, so nothing could be removed. And after a power cut, one keeper whose disk something else had filled exited, and the others waited for it.

**Cause.** A member's folder goes at each restart, and waiting writes took its space. A node wrote several small files at each start, and gave up if one failed.

**Fix.** The store's free space leaves out what the records' allowance does not hold just now (`etcd/allowance`), and all of that allowance while a member's folder may go.
A node starts without writing: etcd prints its version to memory, and a copy that can't be written counts as a folder that is not read yet, which is one bad disk.

No reserve file is kept, since an ended member leaves one: the empty 64 MB file that etcd has ready for its log. It is removed before the folder is read.
That alone worked only at times, because the reader makes the file again, and ext4 gives a failing `fallocate` all that is left. On a disk that is short of room, a folder now takes that name.

At first the allowance noticed a restart by polling, and missed one that took under 250 ms. It now counts them.

**Tests.** `Keeper.ItClaimsTheRoomForANewMemberWhileItHasNone`, `Keeper.OneDiskThatTakesNoFileDoesNotStopARestart`, `DataFolder.WhatIsLeftToOthersIsNotFree`.

**Cost.** On a node that has kept the records, pieces get up to 256 MB and twice the records' size less.
