# bindings-11: `run --archive` took another job's `--out` for its own

**Found** by a model that tested the command and Python.

**How it showed.** Two jobs differed only in which electrode had which name. Run into the first's folder, the second said "has this result already", and the folder kept the wrong names.

**Cause.** Only the digest was compared. It covers values, and not their names, places or times.

**Fix.** `result.json` has `job_hash`, the hash by which an archive knows the job, and both must be equal (`app/delivery`).

**Test.** `test_a_result_with_other_labels_is_not_taken_for_its_own`, and `python/out_of_another_job_passes`.

**Cost.** One more key. A folder that 0.4.0 wrote lacks it, and so counts as another job's.
