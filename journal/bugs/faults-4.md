# faults-4: a disk without inodes held another node's drain

**Found** by a model that tested the fixes of faults and copies.

**How it showed.** One disk of four had bytes left but no inode. Another node's drain never ended, though its pieces were on both sound disks, and the warning of lacking copies stayed.

**Cause.** A drain does not wait for a third copy that no disk has room for. But a refusal was marked as for lack of room only if the free bytes were too few.

**Fix.** It is also marked so if the write itself says that the disk is full, which covers quotas too.

**Test.** `Copies.ADrainEndsThoughADiskIsFoundFullOnlyByWriting`, and the case `disk_without_inodes_holds_a_drain`.

**Cost.** None.
