# core-2: a machine that stalled 96% of the time was never found

**Found** by a model, that tested the core.

**How it showed.** A node ran for 30 ms and stood for 0.7 s. A job whose blocks there slept, and a job on that node alone, stayed at 5% of their pace.

**Cause.** A node was slow only by its kernel's rate beside that of the same job's other nodes. Sleeping blocks are not timed, and one node has no fellows.

**Fix.** Each node times its own timers. If stalls of 0.1 s or more take two thirds of the last 8 s, it tells the leader. No stall counts for more than 1.6 s, so one pause is no finding. Jobs leave such a node after their next save, and new ones avoid it, unless they do not fit without it. The finding lasts a minute, and longer each time.

**Test.** Three tests of `HalfWorking`, and the cases `stalling_machine_holds_a_sleeping_job` and `stalling_machine_holds_its_own_job`.

**Cost.** One more timer on each node, twice a second.

Left: shorter stalls are still found only by the kernel's rate. A job that is estimated at under 30 s of one core moves only once it has run for 30 s, and one with `save_every = 0` never moves.
