# turns-3: a job behind one that lacked nodes was passed without end

**Found** by a model working as a tester. The fix of [crowd-2](crowd-2.md) and [crowd-3](crowd-3.md) had caused it.

**How it showed.** Ana's first job waited for a node, and her second for memory. Twenty of her later jobs ran, and the second was still queued.

**Cause.** To save the leader's time, a job behind one that was passed over is planned only about once a second. That had been extended to jobs that wait for memory. In the passes between, nothing kept the memory for them.

**Fix.** The job that is next to get memory is planned in every pass.

**Tests.** `Passing.EndsForAJobBehindOthersThatLackNodes`, and `sharing/own_stream_passes_a_job_behind_one_that_lacks_nodes`.

**Cost.** One more job is planned in each pass.
