# plugs-5: a notice that came as a job ended was swallowed

**Found** by a model that worked as a tester.

**How it showed.** adhex wrote its result and exited with 0. The script's next fit met the time limit, and was not requeued.

**Cause.** Only a failure looked at the notice.

**Fix.** With an archive, `run --slurm` exits with 143 after any notice. The requeued command finds its result written. Without an archive it still exits with 0, since the same command would refuse its own result's folder.

**Test.** `test_a_notice_that_comes_as_the_result_is_printed_is_passed_on`, and `slurm/notice_during_a_write_is_swallowed`.

**Cost.** A script whose last command ends just then is requeued once for nothing.
