# nurses-3: one stuck write holds a queue

**Found** by a model working as a tester. It is open.

**How it showed.** On two machines, one write that hangs holds its job and its queue.

**Test.** `nurses/one_stuck_write_holds_a_queue`, which is expected to fail.
