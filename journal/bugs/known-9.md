# known-9: with the leader lost, a recovery gave the saved step as `step`

**Found** by a model that traced the known issues.

**How it showed.** A job was seen at step 9,360, and was back after 6.6 s. The result said 7,000 and 1.0 s.

**Cause.** The recovery took the new leader's word, who had heard nothing of the epoch.

**Fix.** Each stage carries its position, and survivors tell where their blocks stood and since when. If there are none, `step` is null.

**Test.** `LostWork.TheSurvivorsTellWhereTheJobStoodWhenTheLeaderIsLostToo`, and the case `leader_loss_misreports_the_recovery`.

**Cost.** Fields in two messages and a record.

Left: `status` shows the saved step there until the job's next save.
