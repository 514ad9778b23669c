# stokers-1: resent packs held a fit's preview past the notice

**Found** by a model that tested the fix of [attics-3](attics-3.md), which caused it.

**How it showed.** A bucket behind a slow line refused every pack with a 503. The preview came 42 s after SIGTERM, and Slurm allows 30 s at a preemption. A gateway that ends each hung write with a 504 did the same.

**Cause.** The preview waited for the leader to give up the archive, and the leader waits while bytes move. Nothing tells in time whether such a write will end well.

**Fix.** The preview no longer waits for that verdict. If a fit on a temporary cluster is not archived 20 s after the signal, `run` writes its preview and goes on waiting (`Session::park`). It removes the preview if the archive or a result makes it needless. This also covers a shared folder that hangs only in a large write. A lasting cluster keeps the iterations itself.

**Rejected.** Counting only one resend as progress, or heeding a listing that fails quickly. Each is one more guess, and the second misses a bucket that refuses only writes.

**Test.** `test_a_preview_does_not_wait_for_a_slow_write_that_may_yet_fail`, `archives/failing_resends_outlast_the_notice` and `archives/gateway_timeouts_outlast_the_notice`. In both cases the preview now comes after 21 s. As the tester wrote them, they timed the exit in its place. They now time the preview, and demand the exit code 3 afterwards.

**Cost.** A slow archive causes one needless preview, which stays if `run` is killed.

**Left.** The exit still waits for the fifth refusal. Python writes its preview only then.
