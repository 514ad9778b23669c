# errands-1: with a bucket that answered 503, a fit's preview came too late

**Found** by a model that tested the fixes of [outside-6](outside-6.md) and [outside-4](outside-4.md), which caused it.

**How it showed.** The preview came 57 s after SIGTERM. Slurm allows 30.

**Cause.** The waits multiplied: a request was repeated for 15 s, on two nodes in turn, for each of two writes.

**Fix.** A request gets five tries, with 1.5 to 3 s of pauses in all. Only the topmost caller is patient: the leader for 20 s as before, and a client's `ArchiveReader` for 15 s.

**Considered.** A deadline that abandons the write under way. It would also cut off a large write to an archive that has just recovered.

**Test.** `test_a_node_repeats_a_write_only_briefly`, and `archives/failing_bucket_outlasts_the_notice`.

**Cost.** Throttling that lasts more than a few seconds fails a write, which the leader repeats.
