# receipts-7: a job that never saves keeps its spare memory

**Found** by a model working as a tester.

**How it showed.** A gradient of hours with `save_every = 0` took nine tenths of the memory, and a job of a second waited.

**Cause.** A job gives up memory by ending its epoch at a save, and this one has none.

**Cures that were weighed.** Ending its epoch anyway loses all its work. Giving it less from the start makes it recompute more on an empty cluster, and a larger small job would still wait. One save on demand breaks what `save_every = 0` promises.

**Fix.** The second of those, for jobs of over 5 minutes on a lasting cluster: such a job leaves half of the spare memory. A small job that needs more still waits, as the known issues say.

**Test.** `sharing/unsaved_job_takes_the_small_ones_memory`, and `Turns.ALongJobThatNeverSavesLeavesMemoryForSmallOnes`.
