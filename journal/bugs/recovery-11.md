# recovery-11: a job that waited for a dead node held up other queues

**Found** by a model, in a review of recovery.

**How it showed.** A job fitted only with a node that was down. Its user's job in another queue waited "for job 1 to start", on idle nodes.

**Cause.** Once one of a user's jobs has to wait, so do their later ones, whatever the reason was.

**Fix.** A job that wants more nodes holds back no other. But then each pass would plan every job of a waiting sweep in vain. So those behind the first get one slice of a pass, keep their verdict, and are planned again in a tenth of the leader's time.

**Test.** `Crowds.JobsThatWaitForANodeHoldUpNoOtherAndCostLittle`, and the case `waiting_job_holds_other_queues`.

**Cost.** A user's jobs may start out of order while nodes are down. They are still released in order.
