# rooms-1: on many full disks, second copies were never made again

**Found** by a model that tested the fix of [spare-1 and spare-2](spare-1.md).

**How it showed.** 20 machines had disks full of results, and one was killed. After 150 s, 21 pieces still had one copy, while over 120 kept a third. One more lost disk then lost a released result. A drain stood in the same way.

**Cause.** Repair first offers a piece as a spare, and then again as a last copy. An offer tries at most 16 full disks, and the second pass kept the first one's count. So it asked nobody, and nobody made room.

**Fix.** The second pass counts afresh (`Replicator::advance`).

**Test.** `ThirdCopies.MakeWayForLastCopiesOnMoreFullDisksThanAWriteTries`, and `disks/many_full_disks_make_no_room`.

**Cost.** Up to 16 more offers for such a piece.

**Left.** With more than 16 full disks, a piece could get [too many copies](rooms-7.md).
