# known-5, known-11: jobs that could never fit were taken

**Found** by a model, in a review of the journal and the manual's limits.

**How it showed.** A job whose result was too large for the disks ran, filled them, and held up every queue for ever (known-5). `submit` confirmed a job for which no nodes had the memory, unless it needed 4 GiB (known-11).

**Cause.** Nothing compared a job with the disks, and only the scheduler compared it with the memory, after it had been confirmed.

**Fix.** Each node offers the size of its disk, less etcd's part, and its room now. The leader refuses a submission that all nodes, up or down, could not hold in memory, or twice on empty disks. A repeated key still gives its job. What counts is a lower bound: distinct input fields, and the result or a fit's ten iterates.

A job whose result has no room now does not start. It leaves room for the running jobs' results, but for each at most eight times its own, since nobody knows what they have written already. Other queues pass it. Its own does not: those results could not be removed before its own, and would take its room.

**Test.** `Memory.*` and `Disks.*` in `room_test.cpp`, and the cases `job_too_large_for_the_disks_holds_all_queues` and `submit_confirms_a_job_that_cannot_fit`.

**Cost.** A node repeats its offer, at most every 10 s, when its room changes by 1/32; before, by 1/4. So a job may start 10 s after a removal has made room.

**Left.** A result that fits by less than 1/32, or a fit whose saves are larger than that bound, can still find the disks full. It then waits, as before, until it is cancelled or results are removed.
