# errands-4: `run` held its allocation for a result that was archived

**Found** by a model that tested the fix of [outside-2](outside-2.md), which caused it.

**How it showed.** The working folder was below a lasting TMPDIR, and `--out` was taken. `run` waited without end, though the archive had the result.

**Cause.** A copy below TMPDIR never counted.

**Fix.** It counts if the archive has the result.

**Test.** `test_the_command_does_not_wait_if_the_archive_has_the_result`, and `slurm/lasting_tmpdir_holds_the_allocation`.

**Left.** Without an archive it still waits until `--out` is free. Nothing tells a lasting TMPDIR from one that goes, and a wait is better than a loss.
