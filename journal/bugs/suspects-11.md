# suspects-11: one user's queues took the disk that another's running job needed

**Found** by a model working as a tester.

**How it showed.** While Ana's job ran, Ben submitted 30 jobs with inputs, each to its own queue. Her result then found no room.

**Cause.** `admit_inputs` weighed the running jobs' results only if the new job's own queue had a live job. Jobs that pause or resume were not weighed at all.

**Fix.** Every upload must leave room for the results of all running jobs. It keeps a margin of a sixteenth, against an eighth within a queue. So a sweep that has had to stop still leaves room for other queues' small inputs.

**Tests.** `FillingDisks.InputsOfManyQueuesLeaveItToo` and `InputsOfJobsThatPauseLeaveItToo`, `SharedCluster.InputsOfManyQueuesLeaveARunningJobItsRoom` under `tests/sim/sharing_audit`, and `nodes/many_queues_take_anothers_disk`.

**Cost.** On nearly full disks, `submit` may wait for another user's job. What that job had written of its result counted twice ([turns-6](turns-6.md)).
