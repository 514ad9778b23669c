# receipts-1: a small job got no memory while another job waited for some

**Found** by a model that checked its clients' records against the promises. 0.4.0 has it.

**How it showed.** A job of one core-second was still queued after 75 s, beside a gradient with much to spare. Without a third job that waited, it took 3 s.

**Cause.** Only the first job that lacked memory could have others give some up, even if that was of no use to it.

**Fix.** If that job takes none, a small job behind it may, and so may one that has started.

**Test.** `Sharing.ASmallJobGetsSpareMemoryThoughAnotherWaitsForMore`, and `sharing/small_job_gets_no_memory_while_another_waits`.

**Cost.** The long job recomputes more until it gets the memory back, which also delays the job that waits for it.
