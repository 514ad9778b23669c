# checker-5: a notice ran out when many small jobs ran

**Found** in 0.6.0 by a model working as a tester. Of 72 tiny jobs, about 30 had moved after 20 s.

**Cause.** The rebalancer ordered one move in each half second.

**Fix.** All jobs on unfit nodes are ordered off at once. Small ones are placed as their epochs end. The 72 now move in 3 s.

**Test.** `Notices.SendAllJobsOffANodeAtOnceSavedOrNot`.
