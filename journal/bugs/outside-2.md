# outside-2: a full quota sent the result to a scratch that was wiped seconds later

**Found** by a model that tested Slurm, S3 and shared folders.

**How it showed.** The shared file system filled at iteration 2. The fit computed all 20, wrote its result to `TMPDIR`, and exited with 1. That ended the allocation, whose epilog deleted the only copy.

**Cause.** The command and Python both took `TMPDIR` for a lasting place.

**Fix.** Within an allocation, a copy below `TMPDIR` is only a stopgap. `deliver` names it, keeps trying `--out` and the working folder, and removes it once one of them has the result. Python's `to_folder` tries the working folder first there, and waits likewise.
`Result.save` still raises, since its caller may choose another place. But if that error ends the program, as in the manual's `fit.py`, the result is first kept in the same way.

**Considered.** Writing no stopgap. But some sites keep `/tmp`, and a user who reads the log can fetch it.

**Test.** `tests/archive/test_scratch.py`, and `slurm/a_full_quota_loses_the_result_with_the_scratch`.

**Cost.** The allocation stays, idle, until there is room or its time is up.
