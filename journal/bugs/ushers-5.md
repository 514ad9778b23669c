# ushers-5: a job that could never fit was never refused

**Found** by a model working as a tester.

**How it showed.** It was taken before all nodes had joined, and the leader changed meanwhile. A second version of the fix of [porters-2](porters-2.md) caused it.

**Cause.** That version noted on the job that it had come early, and a new leader has no notes. It was written on a wrong guess, that a joining node could get a waiting job refused.

**Fix.** It is undone.

**Test.** `sharing/hopeless_job_outlives_its_leader`. `keepers/waiting_job_is_refused_when_nodes_join` shows that the guess was wrong.

**Cost.** None.
