# recovery-8: a compute thread that stopped between tasks held jobs for ever

**Found** by a model, in a review of recovery.

**How it showed.** A node's idle compute threads were stopped. A job of one second stood at step 0 for 150 s, with no warning.

**Cause.** The pool timed only tasks that had begun.

**Fix.** If tasks wait for a minute while no thread takes or runs one, they are overdue as if they had hung. So the job leaves the node ([recovery-7](recovery-7.md)). A task's watch now also covers the handing over of its messages.

**Test.** `FrozenThread.LeavesNoTaskWaitingForEver`, and the case `frozen_thread_holds_jobs`.

**Cost.** If one of the waiting tasks is a checksum, the node ends, as it does when one hangs.
