# queues-2: a link between the leader and a driver that lost long messages held a job for ever

**Found** by a model, by reading, in a review of the network; shown on simulated hosts.

**How it showed.** The link passed probes of 16 KB, but no assignment, or no save or result. The job never began, or never ended.

**Cause.** Both ends repeated the message without end, and each passed every probe.

**Fix.** A driver's short reports say that it has a call open. If that call does not come, or a driver does not answer its assignment, within fifteen limits of silence and four times what a slow link needs, the job leaves that node as it does [a stuck one](network-4.md).

**Test.** `LongMessages.ThatALinkToTheLeaderLosesCostAJobOnlyTime`.

**Cost.** An appended field of `Report`.

**Left.** After three such moves without a save the job stays, and so it does if it fits nowhere else.
