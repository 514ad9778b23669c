# upkeep-1: a job that no longer fitted after an upgrade held its queue for ever

**Found** by a model, that tested upgrades.

**How it showed.** An acoustic gradient ran on three nodes of 150 MiB under 0.2.0. After the upgrade it waited for more nodes, and the job behind it was never released.

**Cause.** The adjoint's second double raised its least memory by a third. The scheduler refused only jobs that had never begun, since any other had once fitted.

**Fix.** The record notes the epoch after which the job was upgraded. One that has begun none since is refused as a new job is, but only after 30 s, so that nodes can come back with more memory. A fit keeps its preview.

What the footprint has only begun to count must not end jobs that ran. So for an earlier release's job, links, stimuli and hashes count only beyond a quarter of its cells' memory, or 40 MiB.

**Test.** `Upgraded.*` and `Memory.OfAnEarlierReleasesJob...` in `room_test.cpp`, and the case `upgraded_job_no_longer_fits`.

**Cost.** Such a gradient does not go on: its least memory already has only one checkpoint and one round of tape.
