# Causes of the open bugs that were found after 0.2.0's review

Models found and traced them, working as testers. Each entry moves to `bug-ID.md` with its fix. scale-2, judge-1 and values-11 have their own files.

## bounds-1: A sweep behind a long job fills the disks, and its queue stands for ever
`later_results_lock_out_a_running_job`. No fault is needed. No race, if the long job outlasts the sweep. No fix caused it: it is a hole in known-5's (f6cdddc), and is not under its "Left".

A job with a result of 64 MiB runs, with `save_every = 0`. (With 80 MiB and default saves, the control hung too, probably by recovery-4.) Forty jobs of 2 MiB behind it in its queue finish first. It then stays `running` with "its disk is full". `remove` of the forty gives "job 10 is not released, so it can't be removed", and they are released only after the first job. Only cancelling the long job, or adding disks, ends that. Control: with the sweep in another queue, the user removes it and the job ends.

**Promise.** B10 (each result comes in the end, with no operator). journal/bug-known-5.md: later results of a queue may not take an earlier job's room.

**Cause.** `lacks_disks` (placement/disk_room.cpp) leaves a running job at most eight times the newcomer's own result, so small jobs eat its room bit by bit. Third copies are not counted either (bounds-3).

**Fix.** A job leaves the whole `lasting.outputs` of every earlier unfinished job of its own queue, running or not. Or let an owner remove an ended result that is not released.

## bounds-2: While a node is down, later jobs take a waiting job's room, and its queue stands for ever
`later_results_lock_out_a_waiting_job`. One killed node, which returns. No race. No fix caused it: 0.2.0 fails the case too. But recovery-11's fix (093b841) lets all later jobs pass such a job, and known-5's does not allow for that.

Job 1 (64 MiB) needs all three nodes. With one down, four jobs of 16 MiB in its queue pass it. The node returns, job 1 starts, and stays `running` with two disks full. The four results are not released, so can't be removed. Control: no node is down, and it ends.

**Promise.** B10; operating.md: "One that fits only with nodes that are down waits for them", and "A job whose result has no room just now does not start until it has".

**Cause.** `Scheduler::awaits_disks` holds a queue back only once the earlier job already lacks room. `lacks_disks` leaves nothing for an earlier job that waits for anything else. It also counts the down node's last offered room.

**Fix.** As for bounds-1.

## bounds-3: Third copies take a job's room, and the cluster's only job waits for ever
`third_copies_take_a_jobs_room`. No fault. No race once the inputs have been on the disks for some seconds; the same job ran when it started straight after its upload. The wait is f6cdddc's, but this was not run on 0.2.0, where the disks would probably fill instead.

Inputs of 64 MiB and a result of 64 MiB pass the check at submission: the disks hold 144 MiB twice. The inputs, from a trial run that was removed, have a third copy by then. The job stays `queued`: "room on the disks, which are too full for its result of 64.0 MiB; remove some results". There is no result in the cluster. Control: with one input array instead of four it ends.

**Promise.** B10; operating.md: a job can never fit only if empty disks could not hold *two* copies, and such a job is refused. This one is neither run nor refused.

**Cause.** `outgrows_disks` counts two copies of the inputs, but the store makes three, and never gives one up for another piece's first or second. The job names its inputs, so they are never freed.

**Fix.** Drop third copies when a precious write lacks room, and offer them as room. Or count inputs three times in `outgrows_disks`.
