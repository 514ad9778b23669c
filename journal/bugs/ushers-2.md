# ushers-2: sparse logs left a keeper no reserve

**Open in part.** **Found** by a model that tested a fix of [seats-2](seats-2.md), which caused the part that is fixed.

**How it showed.** Keepers started with under 192 MB free, and another program later filled their disks. Nothing was served, and `status` said that too much was lost. A program that kept writing did the same to keepers that had started with room. Nothing was really lost.

**Cause.** The room that etcd allocates for its log is the keeper's reserve, and such a member had sparse files for all its life.

**Fix.** The sparse files are undone.

**Tests.** `keepers/sparse_log_leaves_a_keeper_no_reserve`. `test_a_keeper_that_starts_with_little_room_still_holds_its_reserve` replaces the test of the sparse files.

**The steady writer.** The reserve is free between one member's end and the next one's start, and a program that writes then takes it. Since the fix of [seats-2](seats-2.md), a full disk ends a member only at [its next snapshot](latches-8.md).

**Left.** If the nodes restart while that program writes, it still takes their reserve: `keepers/steady_writer_stops_a_restart` is expected to fail. etcd makes its own files, so the room can't be handed from one member to the next. No fix was tried.
