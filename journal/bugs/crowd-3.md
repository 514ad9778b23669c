# crowd-3: a tiny job waited behind another queue's job

**Found** by a model working as a tester.

**How it showed.** Bob's job in `/wide` waited for the memory of Ana's long job. His job of milliseconds in `/tiny` waited with it.

**Cause.** The first job that had to wait stopped all its user's jobs of that size, in every queue.

**Fix.** Only a wait for the user's turn does that. A job that lacks memory holds back its own queue alone, for large jobs too. Other queues' jobs pass it as another user's would ([crowd-2](crowd-2.md)).

**Test.** `Passing.IsOpenToTheUsersOtherQueues`, and `sharing/tiny_job_waits_behind_another_queue`.

**Cost.** The first job of each queue is planned, within the tenth of the leader's time that jobs which wait for nodes already had. One that can't start is looked at again after a second or more.
