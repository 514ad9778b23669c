# A result's seconds lacked the time before a leader was lost

**Found** by a model that checked the timeline against a killed node.

**How it showed.** The leader, which had blocks, was killed 3 s into a job. The result said 12.6 s, and its timeline 16.1 s.

**Cause.** The records have a job's seconds only as of its last save. A new leader that ended the epoch before it had heard from the driver gave the next driver that figure, here none.

**Fix.** The driver counts the job's seconds on its timeline's clock, which goes on from the later of the leader's figure and the timeline's last copy.

**Test.** `Timed.TheJobsSecondsIncludeThoseBeforeAnEarlyLossOfTheLeader`.
