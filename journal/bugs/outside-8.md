# outside-8: Python with a failing archive was requeued for ever

**Found** by a model that tested Slurm, S3 and shared folders.

**How it showed.** The archive was read-only. After each of three notices the job was requeued, and computed the same iterations again.

**Cause.** `ending_in_good_order` raised the signal again whether or not the job had been archived, so the exit code was always 143.

**Fix.** If the parked job is refused, it raises `SystemExit(3)`, as the command exits. The last iteration goes to [the working folder](outside-2.md).

**Test.** `test_python_exits_with_3_if_it_cannot_archive_at_its_end`, and `slurm/python_is_requeued_with_a_failing_archive`.

**Cost.** None.
