# connectors-20: Ctrl-C did not cancel a job that lacked a piece

**Found** by a model that worked as a tester.

**How it showed.** The job of `run --cluster` stayed, and ran again when the nodes returned.

**Cause.** Such a job shows as `refused`, which `Client::end` took for ended.

**Fix.** It also ends a refused job that has no outcome. A fit with iterations is stopped, as ever, so that they are kept.

**Test.** `test_ctrl_c_cancels_a_job_that_waits_for_a_lost_piece`, and the case `ctrl_c_leaves_a_stranded_job`.

**Cost.** One needless call for a job that really was refused.
