# scale-2: with long queues or many kept jobs, no new leader lasted

**Found** by a model, in a review of large and long-lived clusters.

**How it showed.** With thousands of jobs, each new leader stalled for seconds and was deposed. Waiting clients alone did it too.

**Cause.** A leader decoded all records in one turn, and then served every call that had come meanwhile. Each `status` walked all kept jobs, and each call for a queued job forecast all of them.

**Fix.** Loading and calls go through a `Backlog`, in [slices](scale-1.md).

- The parts that act on jobs are made only once all are loaded, and nothing is published until then. The first try crashed, since two parts looked at the jobs as they were made, before the members were in.
- Users take turns, and a call that has waited for 2 s is dropped; its node repeats it while the caller waits.
- `status` and `results` walk only the caller's queues, and `status` only their unreleased jobs.
- One forecast serves for fifty times as long as it took.

With all that, 1,600 waiters still deposed three leaders in 100 s. They connect at once, and a node began up to 256 TLS handshakes in one cycle of its loop, while their callers gave up and called again. A node now greets four at a time, between other events, and skips those that have hung up.

The leader then stayed, but in one run of three `cancel` got no answer in 25 s. That had three causes, with 1,600 waiting threads and the nodes on four cores.

- Each waiter asked four times a second, whatever the leader's load. It now lets a call wait ten times as long as the last answer was late, up to 5 s (`client/glances`). The leader still answers at once when there is news.
- Each waiting Python thread took the GIL fifty times a second, to look for Ctrl-C. It now slows to four times.
- A caller that no node greeted in a quarter of a second hung up, lost its place in the kernel's queue, and called all nodes again. The crowd's start took some 30 ms of handshakes for each waiter at either end, and lasted 13 to 45 s. After such a try a caller now waits ten times as long, up to 10 s.

With the first two alone, `status` took 0.2 to 0.5 s once the crowd had connected, but `cancel` took 24 s while it was connecting. With all three, the case held five times in a row.

**Left.** The operator's `status` lists every unreleased job in one reply, which takes 0.2 s for 40,000.

**Test.** `Crowds.ANewLeaderAnswersNothingFromHalfALoad`, `Crowds.ThousandsOfWaitersShareOneForecast`, `Glances.*`, `Backlog.*`, and the cases `new_leader_with_long_queues` and `waiters_depose_the_leader`.

**Cost.** Loading takes half as long again. With 40,000 waiting jobs, a place in line may be two seconds old. A waiter whose leader is busy may take 5 s longer to notice that its node has paused, and shows progress less often. Ctrl-C takes up to 0.25 s in a long wait.
