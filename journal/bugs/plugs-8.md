# plugs-8: `run --cluster --archive` failed after it was suspended

**Found** by a model that worked as a tester.

**How it showed.** After 35 s of SIGSTOP it exited with 3, "its caller has gone".

**Cause.** The cluster cancels an attended job that nobody waits for, and only Python submitted it again.

**Fix.** `Session::wait` submits it again, and it goes on from the archive. The cancelled job is removed once the result is delivered.

**Test.** `test_a_command_that_was_suspended_submits_its_job_again`, and `nodes/suspended_command_loses_its_job`.

**Cost.** None. The test takes the cluster's 20 s of grace.
