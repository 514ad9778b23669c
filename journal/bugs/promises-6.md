# promises-6: with little memory, a crash in reverse cost more than a rerun

**Found** by a model, that checked a record of clients' requests against the promises.

**How it showed.** A job of 6,300 steps' work went on at once on a node with just enough room, and computed 12,077, though its own node was back within a second.

**Cause.** The planner priced any shortage of memory at 1.2, and near the least it is hundreds. A recovery took the first plan that fitted. A move back needed 8 s and some progress.

**Fix.** The planner prices a shortage by a closed form of the binomial schedule. A recovery that would be short of memory also looks at all nodes. If the best plan would compute over twice as much, the job keeps its nodes and waits up to 30 s for the lost one. Then it goes on, and moves as soon as it can have more memory.

**Test.** `Cramped.*` in `room_test.cpp`, and the case `a_crash_in_reverse_costs_more_than_a_rerun`.

**Cost.** Such a job stands still for 30 s if its node does not return. A temporary cluster does not wait. A new leader moves it back only by the usual rule.
